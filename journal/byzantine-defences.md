The settings that disabled defences, and the relay quota's size estimates, are superseded by [ordering-mechanisms.md](ordering-mechanisms.md).

# What the adversaries broke

The adversaries wrap the real stages, so they follow the protocol wherever they do not deviate. None
broke safety. Several broke latency, reputation or the 2 s liveness limit. Figures are simulated:
`qcx-lab fairness --pairs 2000 --rate 500`, one seed, healthy p99 8.2 ms.

| Adversary | p99 before (ms) | Honest operator excluded | p99 after (ms) |
| --- | --- | --- | --- |
| `withhold-quorum` | 189.6 | 89% of the time | 9.5 |
| `withhold-proposal` | 153.0 | 15% | 9.9 |
| `frame-leader` | 70.6 | 12% | 15.6 |
| `equivocate-split` | 37.8 | 95% | 9.7 |
| `forge-orders` | 16.5 | 0% | 10.2 |

**Partial delivery.** A leader formed its QC with two honest replicas and left the next leader without
the block or the QC, so the two complained about that leader. Catch-up then asked the liar and waited
120 ms. Now a replica fetches a block on its second vote, a QC is forwarded if a vote is still
missing after 0.4 ms, and a chain fetch goes to a second peer after one view. These were measured
together. We rejected forwarding whole proposals to be voted on: their tip signatures are outside the
author's signature, so a forwarder could get an honest author penalized.

**A muted leader** whose proposal had already arrived cost a whole timeout. Its view now ends at once.

**Relay delay.** A request that only some replicas hold makes every view wait for the relay delay.
With 0.05 ms links (healthy p99 3.6 ms):

| Delay for logs, proposals (ms) | `frame-leader` | `client-conflicting-content` |
| --- | --- | --- |
| 1, 1 | 7.1 | 6.9 |
| 1, 0 | 7.7 | 5.0 |
| 0.3, 0 | 5.2 | 4.4 |
| 0, 0 | 4.3 | 4.0 |

We guessed that the proposals' delay mattered most; the logs' did. No delay at all would fetch
requests that are about to arrive, so the delay is at most a quarter of the typical leader delay.

That left `client-conflicting-content` at 17.5 ms, 2.04 times the healthy p99. A delay of 0.3 ms gave 15.0 ms, but 0.35 ms
quadrupled p50 at peak in two of three runs on a busy host. Only a proposal's delay is therefore divided by four again, which gives 16.1 ms.

**Framing by a client.** Sending 10,000 requests/s to all but one replica made that leader's cuts a
fetch older, and excluded it for 24% of 10 s. At 500/s nothing showed. A leader that fetched from the
observer is now allowed half a typical delay, and the same run excludes nobody.

**Stalls.** Three stalls before the first complaint and more after each return gave a p99 of 30.6 ms
over 4 s. A smaller budget after a complaint still left 21.8 ms over 10 s (healthy: 9.3). A second
consecutive stall now counts twice, which gives 15.6 ms (healthy: 9.8).

**Inflated timeouts.** After an outage, the averaged delays kept the timeout at 700 ms, and three views
of a liar used up the 2 s (`withhold-proposal`, seed 28). The latest certified view now limits it.
In seed 68 of `withhold-quorum`, a restarted replica waited 450 ms for the liar's chain, and the fallback
to round-robin gave the liar two views in a row. The second peer is now asked before any delay has been
measured too, and a view ends at once if its leader failed the previous one.

**Padding.** Entries for expired requests need no body, so no quota covered them. This was found by
reading; the simulator does not charge for bandwidth.

One wrong result: `reorder` first had no effect, because its wrapper dropped its own false log while
counting the lies. The tests therefore also require that it wins most simultaneous pairs.

## A restart gave the liar five timeouts

Seed 920 of `withhold-proposal` at `33209ef` missed the 2 s bound on 15 ms links. We guessed that the
complaint came too late. The trace showed honest leaders committing blocks that released nothing:

- Two restarted replicas had reopened their logs on the *committed* tip, while their old segments were
  already *certified*. No leader could extend those logs, so the horizon lacked them until the fork
  committed. A later block then certified more old segments, which cost a third commit.
- A complaint travels in a segment, and a replica with nothing to log sealed none. So a restarted honest
  replica stayed excluded, and the liar led every third view.

Time from the heal to the receipt, in 4,000 seeds of `withhold-proposal`:

| Change | Over 1 s | Over 1.5 s | Over 2 s |
| --- | --- | --- | --- |
| None | 63 | 5 | 1 |
| Complain at a leader's second consecutive timeout (dropped) | 60 | 4 | 1 |
| Seal a segment when the complaint changes | 35 | 0 | 0 |
| Reopen on the certified tip | 11 | 1 | 0 |
| Both (chosen) | 5 | 0 | 0 |

A replica now also complains about the peer that offended last, not the one whose period ends last.
That changed nothing above. Without it, a recovered honest peer's 320 s period would shield a liar.

Each fix exposed another weakness in an existing test:

- `frame-leader` became stronger, since its own log reopens earlier too: p99 19.6 ms instead of 16.3
  (healthy: 8.3). Its requests take two relay hops, and each waited for the relay delay. A segment that
  names a request with an unanswered fetch is now fetched at once: p99 15.9 ms, p50 9.5 instead of 12.2.
- After a 60 s clock step, the extra segment advanced the horizon before an admitted request was logged,
  so it expired without a refusal. The SDK now samples the clocks every 250 ms instead of 500.

## Large requests of the leader's own

`inflate-blocks` logs and proposes 256,000 events/s. Events that one honest replica fetched:

| Relay quota | In the second second |
| --- | --- |
| Proposals exempt; a body is charged only after it is accepted | 235,520 |
| Proposals limited and debt draws a complaint; what one peer spends is credited to the others, as before | 0, and 234,368 after an unrelated change of timing |
| The same, but only admitted requests earn credit, and a request that two peers hold is free (chosen) | 65,536 |

The 0 nearly passed for a fix. The credit was an amplifier: one honest replica pays for a request, and the
other two fetch it from that replica and credit the liar twice. Over 3 s, including the initial debt, the
count fell from 697,600 to 301,568.

Refusing a proposal beyond the quota was rejected by reasoning. An honest replica that a client floods
looks the same to its peers, so its views would fail. If the liar then withholds its watermark, the horizon
needs that replica's log. So the quota gives way when the horizon stalls. A block above 256 MiB was not
reproduced; the pool's byte limit is argued, not measured.

The quota has a cost. On real processes at 10,000 events/s, one run each, p99 was 12 ms healthy, 16 ms
under attack without the quota, and 63 ms with it. Disk use was 236, 341 and 283 bytes per event. The main
cause was the burst at the end of each debt. `qcx-lab overtakes --pairs 20000 --rate 2000` on 8 cores has a healthy p99 of 6.1 and 7.4 ms:

| Version | p99 under `inflate-blocks`, ms | `drain-relay-quota` | `frame-relay-quota` | Simulated burst, events |
| --- | --- | --- | --- | --- |
| A log overdraws as much as a proposal | 60, 60, 71 | 69 | 95 | 65,408 |
| A fetch stops when the expected bodies exceed the balance by 512 units | 13, 45, 71 | 100 | 11 | 36,608 |
| The complaint also outlasts the debt by 200 ms (chosen) | 22, 11, 39 | 15 | 11 | under 15,000 |

In the second row, the liar led whenever its small debt ended, and overdrew with that proposal. The remaining bursts were not traced.

## Thirty thousand seeds

Each seed ran under all 30 strategies. The build skipped the verification of signatures that the same
thread had made, which left the step counts of four compared seeds unchanged.

| Seeds | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 7, `forge` | Every request was `TooFarAhead`. | The SDK took the upper median of four clocks: an honest one that was an hour ahead, beside the liar's. A liar that misled only clients could make this permanent. | The lower median. |
| 27560, `censor` | **B executed before A**, although every honest log had A first. | All clocks stepped back in a restart, so new timestamps were below the horizon. The liar's log and one honest log then released B. | A release needs three *current* watermarks. |
| 6292, 14150 | A was reported as overtaken and never executed. | The check was wrong: the committed horizon had expired A before it was logged. | The check exempts exactly those entries. |

The sequencer's model check required a release as soon as the highest past horizon reached a request. A liar
that lowers its watermark looks like an honest log that stepped back, so it now uses the current watermarks.

## Narrowing the race window

We emulated an SDK that delays its copies, by changing the trader's link delays. The honest operators
are 0.5, 1 and 1.5 ms away, and the racer 0.05 ms. Each row is 4,000 races.

| Trader's copies | Racer's best win rate | p50 with a true log (ms) |
| --- | --- | --- |
| Sent at once | 89% | 7.8 |
| Delayed to arrive together | 0% | 8.5 |
| The same, but the racer answers pings late and so gets its copy first | 100% | 8.8 |
| Only the nearest operator's copy delayed, by a configured 1.45 ms | 0% | 8.3 |

Equalizing by measured round trips is worse than nothing, because the racer controls its own. Only
delays that the trader knows from the physical layout help, so the SDK does not do it automatically.

## Each defence off, on real processes

`qcx-lab bench --profile peak --seconds 9` on a dedicated machine of 32 AMD EPYC cores at `dc66b26`. Each run certified every event and refused none.

| fault | none | `slow-leader` | `reorder` | `censor` | `equivocate` | `forge` |
| --- | --- | --- | --- | --- | --- | --- |
| p99 in ms | 27, 29, 29 | 31 | 38 | 31 | 37 | 50, 55 |
| max in ms | 45, 46, 46 | 45 | 58 | 50 | 52 | 83, 98 |

`forge` is at 1.9 times the healthy p99. Each receipt then needs all three honest nodes, and each of them verifies a third more.

The runs with a defence off had a shared 32-core machine, at about `5340d8a` without LTO. Its healthy p99 was 18.5 and 17.2 ms. Each figure is one run.

| fault | p99 in ms | defence that is off | p99 in ms |
| --- | --- | --- | --- |
| `slow-leader` | 18 (p50 7.5) | `leader_reputation` | 36 (p50 15) |
| | | the adaptive timer (`min_view_timeout_ms=100`) | 122 (p50 10) |
| | | both | 135 (p50 57) |
| `reorder` | 19 | `leader_reputation` | 26 |
| `forge` | 24 | `relay_quota` | 79 |
| `censor` | 33, with 11 s of steal time | `leader_reputation` | 29 |
| `equivocate`, with 17 to 41 s of steal time | 59 | `leader_reputation`; `block_repair` | 102; 242 |

We repeated the last two rows, and the machine was then overloaded before each fault began, with a p99 of 91 to 495 ms in the first second.
`censor` gave 308 ms, and all three `equivocate` runs refused 4 to 12% of the events. A healthy run before them gave 48 ms. We did not trace this.
On another busy host, healthy runs had a p99 of 39 and 127 ms with the 5 ms minimum timeout, and 39 and 58 ms with 40 ms. A third pair was overloaded
with both. So a cost of the short timeout on a contended host is neither shown nor excluded.

### With a minimum timeout of 40 ms

`qcx-lab bench --profile peak --seconds 9` on 32 Zen 3 cores at `9b7a58f`, without LTO. The table was run three times, each
fault directly before its run with the defence off. The virtual CPUs waited for the host for 215, 23 and 3 s in the
three passes. The six healthy runs had a p99 of 153, 28, 28, 29, 25 and 22 ms, and the first a maximum of 330.

| fault | p99 in ms | max in ms | setting that is off | p99 in ms |
| --- | --- | --- | --- | --- |
| `slow-leader` | 41, 48, 44 (p50 10 to 11) | 79, 75, 63 | `leader_reputation` | 66, 61, 58 (p50 25 to 28) |
| `reorder` | 42, 30, 27 | 61, 49, 45 | `leader_reputation` | 34, 31, 28 |
| `censor` | 34, 28, 28 | 48, 42, 38 | `leader_reputation` | 41, 29, 26 |
| `equivocate` | 37, 30, 27 | 63, 45, 38 | `leader_reputation` | 37, 35, 28 |
| | | | `block_repair` | 170, 33, 30 |
| `forge` | **253**, 40, 37 | **416**, 76, 55 | `relay_quota` | 21% refused, 99, 127 |
| `flood` | 79, 35, 32 | 124, 58, 47 | `log_quota` | 38, 32, 35 |

Every event was certified, and no other run refused any. The first `forge` run misses both limits. The host is the likely
cause, but we did not trace it. [relayed-forgeries.md](relayed-forgeries.md) covers `forge`.

Single runs at `2ea5777` had been better with the defence off: `censor` 57 against 35, `equivocate` 51 against 32 and
`flood` 102 against 32. None of that repeats in the two quiet passes, and the first pass shows differences as large
in both directions. So we attribute it to the host. At this load, reputation gains nothing measurable against `reorder` or
`censor`, nor the log quota against `flood`.

Two rows of `2ea5777` were not repeated. `slow-leader` without the adaptive timer (`min_view_timeout_ms=1000`) gave no
result within 50 s. `inflate-blocks` had a p99 of 28 ms with `relay_quota` and 27 without.

## Overtakes and races in release 0.1.0

### In the simulator

The simulator charges no time for computation or bandwidth. Here, operators are
0.5 ms apart, with up to 0.25 ms of jitter. A trader sends A, and a client that colludes with the Byzantine operator sends B.

```sh
qcx-lab fairness --adversary all --pairs 100000 --rate 10000 --gap-us 3000 --clock-skew-us 1000 \
  --trader-delays-us 500,1000,1500,50 --colluding-client-delays-us 500,500,500,0
```

With this gap of 2 ms plus one round trip, B executed first in 0 of 100,000 pairs under each of the 39
adversaries. The p99 latency was 8.6 ms without an adversary. It was highest under `client-conflicting-content`
(16.1 ms), `frame-leader` (13.8 ms) and `frame-relay-quota` (13.6 ms, but 18.4 ms in a run of only 2 s). No request took over 22 ms,
and no honest operator was excluded.

[The journal](byzantine-defences.md#each-defence-off-on-real-processes) has the latencies of real processes at peak.

![Overtake rate against the gap](overtakes.png)

Each point is 4,000 pairs without clock skew, plotted by `tools/plot-overtakes.py`.

A **racing** operator sends B as soon as it receives A, which it cannot read if A is [sealed](../docs/sealing.md). So the gap is the trader's delay to it. Here
its paths to the honest operators are as fast as the trader's:

| Trader to honest operators (ms) | To the racer (ms) | Wins with a true log | Wins with `reorder` |
| --- | --- | --- | --- |
| 0.5, 0.5, 0.5 | 0.5 | 0% | 0% |
| 0.5, 0.5, 0.5 | 0.05 | 22% | 46% |
| 0.5, 1, 1.5 | 0.05 | 29% | 89% |
| 0.5, 1, 1.5 | 1.5 | 0% | 0% |

So a trader whose orders are unsealed, or whose timing alone is informative, should not be much nearer to one operator than to the others.

### On real processes

`qcx-lab overtakes` starts a local cluster. It signs B only when the gap has passed since A's last socket
write. Four nodes and both clients shared an 8-core AMD EPYC virtual machine. The default gap is 2 ms plus the median time in which a
node answers a ping, over the same links as between operators. It was 2.13 to 2.50 ms on the six machines.

```sh
qcx-lab overtakes --adversary reorder --pairs 100000 --rate 2000
```

This command ran 48 times, and at least once with `honest` and with each of the 32 adversaries that need no colluding client.
**B executed first in 1 of these 4,800,000 pairs**, under `flood`.

| Gap (µs), 4,000 pairs each | 0 | 250 | 500 | 750 | 1,000 | 1,500 |
| --- | --- | --- | --- | --- | --- | --- |
| B first, `honest` | 487 | 12 | 0 | 0 | 0 | 0 |
| B first, `reorder`, with 33% steal time | 1,222 | 146 | 13 | 1 | 0 | 0 |

**The target of no overtake is missed when two honest nodes stall at once.** A saturated machine
misses it too, as [the runs at peak](../docs/performance.md) show.

A node limits the effect of its own stalls. If it reads a request more than 1 ms late, it uses the kernel's receive time
(`network.kernel_timestamps`), and holds its watermark back until then. That time can still be late, because TCP merges queued packets and stops sending to a
stalled reader. The Rust SDK therefore sends with Reno congestion control, which stops later than BBR. One late timestamp does no harm as long as the two
prompt honest logs are committed, and [the horizon waits one block](../docs/fair-order.md#details) for a log that a leader omits.

## The adversaries of each attack

| Attempt | Why it fails | Adversaries |
| --- | --- | --- |
| Forge an order, outcome, read or checkpoint | An honest replica [verifies](../docs/threat-model.md#deferred-verification) each request before it executes. A receipt needs three signatures; a read or checkpoint needs two. | `forge`, `forge-*` |
| Attest a forgery, or stall verification | A replica needs attestations from two peers. Without them, it verifies the request itself. | `forge-attestations`, `withhold-attestations`, `client-deferred-forgeries*` |
| Hide a fill | The other three deliver it, and account feeds are numbered without gaps. | `withhold-receipts` |
| Fork the chain or orphan a block | Quorums of votes, [order votes](../docs/consensus.md#voting-rules) and timeouts intersect in an honest replica, and votes are broadcast. | `equivocate`, `equivocate-split`, `fork-tail` |
| Censor | The next honest leader commits the honest logs. | `censor`, `censor-cancels`, `stale-cut`, `omit-log` |
| Read a [sealed](../docs/sealing.md) order early | It needs two honest shares, which leave only with order votes. An altered copy, or one for another group or past its expiry, gets at most one. | `withhold-shares`, `split-chains`, `copy-ciphertexts`, `delay-until-expiry`, `false-subkeys`, `client-other-group` |
| Choose whether a sealed order executes | A verdict needs two peers, and a key must match the request's tag. | `false-shares`, `client-false-keys`, `client-wrong-tags` |
| Overtake outside the window below | A request's fair time lies between honest timestamps. | `reorder`, `race` |
| Stall as leader | Its view times out after three honest views' time, and [leader reputation](../docs/consensus.md#leader-reputation) skips it. | `slow-*`, `frame-relay` |
| Make the next leader's view fail | A replica fetches a block that two peers voted for, and forwards a QC that a peer may lack. | `withhold-proposal`, `withhold-quorum`, `withhold-order-votes`, `frame-leader` |
| Fill blocks | A peer's log is limited to twice the real requests plus 50,000 entries/s. Requests that only it holds have a [quota](../docs/threat-model.md#relay-quota). | `flood`, `inflate-blocks`, `fail-batches`, `drain-relay-quota` |
| Put an honest replica over its relay quota | A replica relays only half of a [quota](../docs/threat-model.md#relay-quota) before the sender's log has committed. | `frame-relay-quota` |
| Execute an ID twice, or reserve a position with `after` | The engine deduplicates, and queues a waiting request behind its predecessor. | `client-*` |
