# What limits a cell

**The question:** four separate 8-core servers [stopped at about 240,000 requests/s](separate-machines.md#32-servers-one-signature-per-event) with half of their cores unused by the node. The peak needs 250,000.
No thread saturates at that rate on one machine. Is the limit a thread of the node, steal time, the disk, the link or its tunnel?

One machine cannot answer it, because the generator saturates the vCPUs together with the nodes. The smallest set that can is four servers and four load machines, each with 8 vCPUs.

## The answer

`f9972cef` ran on AMD Zen 3 guests **without AVX-512**, with a round trip of at least 2 ms through a user-space tunnel. Each row is one unsealed run of 8 s at full size, with 64 clients.
Thread figures are the share of time running and waiting for a CPU, and all figures are ranges over the four servers. The checked runs had no violation.

| requests/s | result | vCPUs: node, steal, idle | ordering | frontends | workers |
| --- | --- | --- | --- | --- | --- |
| `single-signature`, 187,500\* | all certified within the 8 s | 4.0–4.3, 0.0–0.2, 1.5–1.8 | 52–57, 31–35 | 41–44, 28–34 | 24–27, 20–28 |
| 250,000 | 6.8% refused, p50 1.7 s | 3.8–4.2, 0.0–0.4, 1.3–2.2 | 48–67, 30–36 | 50–60, 25–30 | 20–24, 22–28 |
| 300,000 | 16.7% refused, p50 7.8 s | 4.7–4.9, 0.2–0.3, 0.9–1.0 | 44–49, 41–44 | 44–46, 37–38 | 32–34, 29–34 |
| 300,000, with nice 8 for workers, history, checkpoints and lookups | 5.6% refused, p50 2.1 s | 4.4–4.5, 0.1–0.3, 1.1–1.3 | 55–62, 29–33 | 52–59, 22–26 | 23–27, 34–43 |
| `retail`, 200,000 | 51% refused | 4.6–5.1, 0.2–0.6, 0.5–0.9 | 37–50, 46–50 | 36–38, 48–51 | 33–35, 35–41 |

\* One of four generators missed its start time, so this run of 250,000/s has no check. A run of 375,000/s collapsed, and has none either, because the script ended its generators.

**The premise was wrong: half of the cores are not idle.** The earlier series counted only the node's CPU time. The tunnel, its virtual device and the kernel take another 1.6 to 2 vCPUs, and our sampler 0.13.
So the node has about 6 vCPUs, and its ordering thread is runnable for 80 to 90% of the time, although it runs for only half.

**It is not the disk, the link or steal time.** A server wrote up to 150 MB/s, and its log thread waited for the disk for 8 to 20% of the time. It received 68 MB/s and sent 50, with at most 20 retransmissions a second.
Both rates *fell* in the overloaded runs. Steal time was at most 7%.

Three causes make the goodput fall while cores are idle:

1. **The frontends verify the busiest account's requests.** See below.
2. **Views time out when the load rises.** At 300,000/s, 6 of the first 18 views produced no block, which cost 100 to 450 ms at a time.
3. **The serial threads wait behind the workers.** The lower priority raised the goodput from 133,000 to 170,000/s, in one run each.

A backlog also needs fresh pages, which are slow in a new guest: clearing them took 11% of the ordering thread and 0.3 vCPUs in the prefault thread.

## The deferral limit

An account could have 2,048 [unverified requests](deferred-verification.md#the-rules-that-limit-invalid-signatures) in a frontend, and a request counts until it executes. The busiest account sends 50,000 a second, so it reaches the limit at a latency of 40 to 80 ms.
All four nodes then verify its requests on the frontend thread. At 250,000/s, that was 24 to 30% of all admitted requests and about 40% of the frontends' CPU time, and one frontend ran for 85 to 94% of the time.
A slow frontend lengthens the latency, so the state sustains itself. In one second at 300,000/s, the cell executed 4,770 events while 2.3 vCPUs were idle. One machine hides this, because its latency is a tenth as long.

| option | result |
| --- | --- |
| Raise the limit for every account | Not built. One account could then stall an idle venue with eight times as many invalid signatures. |
| Verify the excess on the workers | Not built. It still verifies four times, and an account's later requests would overtake the excess. |
| Free a request's slot at its verdict instead of its execution | Not built. An attestation can precede the request, so the frontends would need both notices, and twice the lookups. |
| Allow half of the other accounts' unverified requests, up to 16,384 (chosen) | Below 4,096 of those, nothing changes. On one machine, `single-signature --rate 50000 --rtt-ms 120` needed 2.01 and 2.02 verifications per request instead of 2.19 and 2.21. |

**The cost.** During a backlog, an account with 16,384 valid requests can have that many invalid ones ordered, once per frontend and restart. Eight accounts could do that before, for the same number of valid requests.

**Its own gain**, from one build with a switch, on `single-signature` and the machines of the next section. That build lacked the later changes to verification. Each cell is the p99 in ms or the refused share.

| requests/s | limit of 2,048 | raised limit |
| --- | --- | --- |
| 200,000 | 2.3% | 158 |
| 225,000 | 368, 5.7% | 176, 387 |
| share verified by the frontends | 13 to 19% | 0.0% |

So it avoided refusals in two of three pairs, but hardly moves the capacity, because the next limit is close.

## After the changes

`e7159da7` and 0.4.0 alternated on another set of the same Zen 3 machines, with at most 10% steal time. Runs lasted 8 s, unsealed. Every run was checked, none had a violation, and every event was certified in the end.
That commit had a time limit on the backlog, which was removed afterwards, so **later commits may refuse differently**.

| requests/s | 0.4.0: p99 in ms, or refused | `e7159da7` |
| --- | --- | --- |
| `single-signature`, 185,000 | | 174 |
| 200,000 | 708, 266 | |
| 215,000 | | 268 |
| 225,000; 230,000 | 4.6%, 2.6% | 1.9% |
| 250,000 | 4.9%, at a goodput of 158,000/s | 3.7%, at 201,000/s |
| `retail`, 160,000 | 386 | 232 |
| 180,000 | | 437 |
| 200,000 | | 45% |

**The target of 375,000 requests/s is missed by far.** Both versions stop between 200,000 and 230,000 on these machines. The earlier 240,000 was of a Zen 5 with AVX-512, which we did not get again.

**What stands in the way.** At 250,000/s, the frontends no longer verify, a request is verified 2.2 times, and almost no view times out. But the ordering thread runs for 51 to 56% of the time and waits for a CPU for 38 to 41%, so it is never idle, although 1.2 to 1.8 vCPUs are.
The node takes 4.2 vCPUs for 210,000 requests/s, and the tunnel and the kernel about 2. At that cost, 375,000/s would need 11 vCPUs. So it takes a cheaper request or AVX-512, and an ordering thread that does not wait.
Lower priority for the workers helped once here, but [was worse on one machine](price-shocks.md), and is not in the product.

**An overload also wastes work.** In `retail` at 200,000/s, the nodes shed different requests and then fetched 16,000 to 63,000 a second from each other.

### Faults near the capacity

Single runs of `retail` with `e7159da7`, whose capacity was 180,000 events/s. None had a violation, and every event was certified in the end.

| case | result |
| --- | --- |
| At 80%, two nodes pause for 6 s | The first block executed 0.3 s after their return. But the median new order waited 5.0, 3.6 and 1.8 s in the next three seconds, behind the retries, and refusals went on until the run ended 10 s later. 38% were refused. **The target of 2 s is missed.** |
| At 80%, sealed, one node pauses for 3 s | **Void as a test**: that rate overloads a sealed cell, which refused events before the pause. The node did not vote in the remaining 17 s, and stayed about 5 s behind. 56% were refused. |
| At 150%, one node is down | The cell executed 144,000 events/s in seconds 2 to 5, which is 80% of the capacity, and over 220,000 in each later 4 s. These counts include duplicates. **The first window misses the target of 90%.** |
| At 80%, one operator loses power in second 4, and restarts 2 s later | It voted 3.2 s after its restart. But **the cell did not recover**: over half of each second's events were refused until the next fault, 23 s later. |
| In the same run, all four lose power in second 27 | All voted 1.1 to 1.3 s after their restart, and had replayed their history after 1.8 s. No receipt was lost: the final reads had all 575,104 fills. Of the whole run, 62% were refused, and the longest wait was 45 s. |

**So an overload near the capacity still sustains itself.** In the power-loss run, goodput was 136,000/s at an offered 144,000, and 6,600,000 events drew 17,000,000 refusals.
We suspect that refusals, retries and the fetches of differently shed requests use up the spare fifth, but did not separate them. 0.4.0 did not run these cases.
