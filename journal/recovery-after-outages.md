# Recovering from outages within the 2 s bound

## Problem

One event of a 30-minute chaos run waited 2,101 ms. Restricting that command to one kind of fault reproduced the miss in 90 s:

    qcx-lab chaos --seconds 90 --rate 5000 --groups 2 --rtt-ms 30 --loss-percent 1 --seed 2656210480 --faults KIND

The longest wait was 2,426 ms with `split`, 2,384 ms with `crash-all`, and 884 ms with all eight faults of one operator.

## Causes

| cause | change | gain by itself |
| --- | --- | --- |
| The first batches after a stall are old and nearly empty. The delay limit took them for an overloaded group with a tiny capacity, and its smoothed threshold kept refusing after the backlog had gone. | Lateness and busy time count from the first batch after a stall. | `split`: 18,861 refusals became 0, and 2,426 ms became 965. |
| The SDK retransmitted every request to the first two sessions, and signed it again at the third. The group ordered the backlog twice, which exceeded the reduced limits after a restart. A trace showed about 50,000 events in a group that had been offered about 30,000. | The first two sessions wait 400 ms for the third. A pipeline's retries share a signature. | `crash-all`: 57,739 `Overloaded` refusals became 2,915. The two parts were not measured separately. |
| A starting node answers `Unavailable`, and each answer doubled the backoff, up to 1 s. | That backoff stops at 100 ms for each 1,000 requests in flight. | Scripted: an order executes within 140 ms of the recovery. On processes it showed no gain while the backlog was still doubled. |
| The view timeout followed averages that move by an eighth per view. | It is at least three times the wait from a replica's own timeout to the TC. Any faster view lowers that bound, so a Byzantine leader cannot keep it high. | Simulated step of the round trip from 0.2 to 300 ms: the first order takes 0.95 to 1.27 s instead of 4.4, with one failed view. Later orders take 1.1 s. |
| A lookup went to one node, and to the next after 200 ms. | Two nodes at a time look up an outcome, unless more than 128 lookups are pending. | Scripted: within 15 ms, with one silent and one lagging node. Such a lookup costs two history reads. |

## Result

The machine had a load average of up to 160 on 32 cores, so the counts are more reliable than the times. The last two runs before the
changes were simultaneous with the second and third after them. The build lacked the rule about deadlines below.

| fault | | `Overloaded` refusals | longest wait, ms |
| --- | --- | --- | --- |
| `split` | before | 18,861; 17,319; 20,214 | 2,426; 1,336; 1,515 |
| `split` | after | 0; 0; 0 | 1,525; 1,076; 1,533 |
| `crash-all` | before | 36,911; 65,426; 65,347 | 2,384; 2,062; 2,312 |
| `crash-all` | after | 2,915; 6,720; 8,110; 13,331 | **2,243; 2,408; 2,644; 2,778** |

So `crash-all` still failed there, although its p99 including the outages fell from 9.6 and 7.9 s to 4.9 and 4.5 s. In the last three
runs, the longest wait followed the slowest restart: the nodes served after 1.7, 2.3 and 2.6 s, against a typical 0.5 s. In the last,
one node's replay ended after 0.05 to 1.8 s, and its connections slowed down too. That suggests CPU starvation, which no quiet run has confirmed.

The 30-minute command ran on the same machine, with a build that still sent the backlog twice. It had no wrong answer in 250 faults, but
**failed** with a wait of 2,495 ms, after a `crash-all` whose restart took 1.94 s.

## What failed

- The first guess was that shedding and the backoff explained everything. With both fixed, `crash-all` had more refusals than before.
- Merging retries broke the order of events in the SDK's random test. Event 4 had an earlier deadline than event 2, and its old
  request still waited for 2 in the shard. The merged request of 2, 5, 6 and 7 then executed before it. Shed requests were already
  merged, so the defect existed before. A pipeline now merges nothing once a deadline precedes an earlier event's.

## Options that were not built

| option | why not |
| --- | --- |
| A `max_backoff` of 200 ms for every cause | It multiplies the retries of rate-limited and overloaded senders by five. |
| Round-trip probes between replicas | A TC gives the same estimate as early, without new messages. |
| A second lookup after a short timer | It still waits, and it adds load exactly when the nodes are slow. |
| No reduced limits after a restart | They [halved the restart at peak](restart-time.md#steps), and the peak was not measured again. |

## A chain that advanced as fast as it expired

The miss above was blamed on the loaded machine. On an 8-vCPU machine of its own, the same 30-minute command failed again, with 2,848 ms, but after
a `split` of 3.5 s. The median was normal 1.5 s after the heal, while the slowest event of three consecutive seconds took 3.4 to 3.6 s. That is the request lifetime plus a retry.

An account's oldest requests had expired in the stall, and their successors waited in the shard. The SDK retried only what had expired. By the
time that retry executed, the next successors had expired too, and so on to the end of the chain. A retry now includes the successors that have used half of their
lifetime. Including all of them would sequence more duplicates after each stall, and was not tried.

| `--seconds 120 --faults split,split,crash --max-fault-ms 5000`, otherwise as above | longest wait, ms |
| --- | --- |
| two earlier builds | 2,670; 2,826 |
| with the change | 737 |

100,000 simulator seeds had missed it. A scripted chain of 50 orders per second across a partition of over 3 s fails without the change.
