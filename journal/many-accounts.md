# A million accounts

## Problem

The target is a p99 of 25 ms at 250,000 events/s with 1,000,000 mostly dormant accounts, while logins, deposits and reads keep working.
No profile had such traffic. `dormant` now has, and `--log-in-on-demand` makes accounts log in as they wake, which is what `Client` and the gateway do.

## A login storm that never ended

The first full-size run on a machine without AVX-512 failed in its set-up, with 0.3.0's login code and with the paced one: no registration completed for 30 s, and no error was reported.

By calculation, each frontend needs over 10 s to verify its 500,000 logins there. A node does not acknowledge a login, and the clients' pings wait behind them. After three silent
pings, 6 s, a client reconnects and sends all its logins again. `LOGIN_ALLOWANCE` covered only the other silence timeout. Any restart of a node with enough logins would do the same.

The client now sends a ping after every 64 logins, so a node that works is never silent. A larger allowance would have been a guess at the node's speed, and an acknowledgement would not help with older nodes.

We reproduced it with 200,000 keys and four nodes on one CPU. Before, a node held 384,000 logins after 32 s, many on abandoned connections, and the count was still rising. Now it holds exactly 200,000 from 16 s on.
On that starved cluster the funding then stalled for another reason: its 48,000 requests in flight expired before they were ordered. We did not examine that.

## Steps that grew with the number of accounts

We found these by reading the code. Tests bound the first and the third. **None was timed alone.**

| step | before | now |
| --- | --- | --- |
| Growth of a frontend's tables of keys, logins and account records | One insertion rehashed or copied the whole table, on all four nodes at the same registration. | 128 partitions of uneven sizes, so that they grow at different times, and records in chunks |
| Finding idle clients | Several scans of all connections every 250 ms | A heap of deadlines |
| Logins to a restarted node | All within 250 ms, or at once without a quorum: 1.2 s of signing for 100,000 keys | At most 64 per step, or 1,024 without a quorum |
| A key's first order | Five signatures | Two. `SharedLogin` signs the four challenges together. |

Node i accepts a shared login only if entry i is the challenge of that connection. An operator chooses only its own entry, so it still cannot replay a login to another operator.

## Where the time goes

One full-size run of 10 s on a Xeon with AVX-512, at a load average of 70, so only its CPU times count. All 2,500,209 events completed. We stopped it before the final check.

| µs per event, four nodes | workers | frontends | ordering | checkpoints | history | generator, without signers |
| --- | --- | --- | --- | --- | --- | --- |
| `dormant` | 22.7 | 9.0 | 5.0 | 2.9 | 2.7 | 13.8 |

The causes that we suspected are small. Known keys are not verified in the frontend, whose curve arithmetic is under 5% of its time. Lookups of keys take about 6% of it, and proofs 2%.
Decompression of keys and signatures is about 6% of the workers' time.

What grows is the state. A node holds 3.3 GiB, and **writes a checkpoint of 180 MB every 3 s**, which takes about 0.55 s of CPU. On the benchmark's one disk, that is 240 MB/s beside the logs' fsyncs.
Caching encoded pages would not help, because a surge touches nearly every page of 15 accounts. It needs checkpoints of the changed records.

## Other results

Single runs on 32 AMD vCPUs without AVX-512:

| case | result |
| --- | --- |
| `--case reconnects --scale 8` | 112,000 handshakes and logins in 8.6 s, and the probes waited at most 15 ms. **Only 14,000 were connected at once**, because a process could open 20,000 files. |
| `peak`, 64 clients; 4,096 clients | p99 of 15.4 and 14.3 ms; 18.9 and 20.4, before and after these changes. The target of 12 ms is missed there, also by 64 clients. |
| `dormant --log-in-on-demand`, 300,000 accounts, 125,000/s | p50 9.3 ms, p99 119 ms, and a longest wait of **3.1 s**. Nothing was refused, and every answer was right. |

On the busy Xeon, an operator was wiped under 8,000 events/s while two clients held 30,000 keys each. They logged in again, and no event waited over 63 ms.

With 4,096 clients, the slowest 1% lose 1 to 3 ms each in `submit`, `seal`, `propose` and `receipt`. A request then has its own four packets in each direction. The kernel has 46% of the frontends' time and 33% of the generator's, and no function of qcx has 3%.

## What stands in the way

- **The p99 of `dormant` on a quiet machine is not measured.** The one attempt met the login storm.
- Every node verifies every login on a frontend thread, which also holds back its arrival log. With logins on demand, the slowest 1% spent 47 ms in `seal` and 49 in `propose` and `vote`. The verification should move to the workers.
- The wait of 3.1 s equals a request's lifetime. We infer that three nodes executed a relayed request before they had read its login, so they delivered nothing, and the client learned the outcome from its retry. The next section has the fix.
- One client's unsent logins must fit in 32 MiB per connection, which is about 300,000 keys ahead of the node.

## An order that overtakes its login

A client that gets two signatures looks the outcome up after 400 ms. With one or none, it waited for the request's expiry.

| option | result |
| --- | --- |
| The first order waits for three acknowledgments of its login | A round trip on the path of an unsealed venue. A sealed one has it, but gives up after 400 ms. |
| A shorter lifetime for a key's first request | In a storm of logins, every such request would be signed and verified twice, behind the same backlog. |
| One signature that stalls causes a retry | Under overload, one node is often 400 ms ahead, so every request would be repeated. It also fails if the only prompt node is Byzantine. |
| A node delivers recent batches again after a login | It needs an index of seconds of results by key, on the thread that the logins saturate. |
| **A ping follows each flush's logins** (chosen) | The third pong shows that two honest nodes deliver all later results. A request that preceded it, and has no result 400 ms later, is signed again, once. |

The scripted test now has its receipt within 600 ms of the nodes' reading the login, instead of 3 s after the sending. The case of 300,000 accounts was not repeated.
The logins that a *reconnection* repeats get no such check. All requests are retried then, and a second retry would make the group order an outage's backlog twice.
