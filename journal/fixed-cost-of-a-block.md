# One consensus instance per shard

## Problem

With `--groups 64`, `peak` had a p99 of 62 ms and took 83 µs per event, and 2% of `crash` was refused. The targets are 30 ms, 1.5 times the CPU time of one group, and no refusal.
The groups commit 3,200 blocks/s of about 11 requests each, so the fixed cost of a block decides all three.

## Share the round, or cut the cost?

| option | result |
| --- | --- |
| One ordering round for a node's groups, with 64 header chains | Not built. It has one leader, one view timer and one set of logs, so a stalled view stops every shard. That is `--groups 1`, whose shards already have their own state, sequence numbers and lag. It would only add a second format for headers, history and recovery. |
| Keep the instances, and share what their safety does not depend on (chosen) | Each group keeps its logs, views, leaders, reputation, backlog, history and recovery. The groups share threads, connections, syncs and verification batches. |

A profile with AVX-512 showed no large part except signatures. Shares of the nodes' CPU time:

| thread | signatures | engine | kernel | allocation and copies | other |
| --- | --- | --- | --- | --- | --- |
| workers | 21% | 8% | 1% | 4% | 9% |
| ordering | 13% | | 4% | 5% | 16% |
| frontends, history and log | | | 4% | 3% | 7% |

No function of qcx exceeded 0.4% in ordering, and no caller of `memmove` or the allocator 0.2%.

## Each change

`peak --groups 64` with 200,000 resting orders, one run of 5 s each on a quiet 32-vCPU Zen 3 without AVX-512. One build had a switch for each change. One group had 7.1 / 14.0 and 44 µs.

| version | p50 / p99, ms | µs per event | kept |
| --- | --- | --- | --- |
| All four changes | 25.6 / 44.3 | 78.4 | |
| Without certifying headers every 96 ms instead of 8 | 31.5 / 63.5 | 84.4 | yes |
| Without one verification batch for a channel's groups | 25.6 / 43.8 | 79.6 | yes |
| Without one load report per round, and no extra log record between two votes | 25.4 / 41.6 | 79.4 | the reports |
| Without skipping the poll after an input that can wait for the round | 24.6 / 40.0 | 78.1 | no |
| All four, with rounds of 14 ms instead of 20 | 37.7 / 76.0 | 86.9 | no |
| All four, with rounds of 28 ms | 27.2 / 42.9 | 69.0 | no |

- An interval of 8 ms batched nothing when blocks were 20 ms apart. Each header had its own message, two single verifications, a timer and a history write.
  A lookup of a recent event now waits up to 0.2 s longer with 64 groups. Receipts do not wait.
- The extra log record stays, because it bounds the requests that lose their order in a power loss to those of 10 ms.
- **We expected the skipped polls to gain most**, because a block causes about 30. They gained nothing.
- Six earlier runs had 0.3 to 12% steal time and a p99 of 156 to 196 ms, with and without the changes. At this load, a slightly slower host saturates.
- Batching the votes' and tips' signatures across groups was not built. It saves at most 60 µs of a node's 1,600 per block, and adds state to the forming of QCs.
  One Merkle signature per round would change every stored certificate, and removing all consensus signatures had saved only 15%.

## The limit

The p99 is the round plus about 20 ms, in which a thread takes 16 groups through each of five hops. So 30 ms needs rounds of 10 ms, or 6,400 blocks/s.
Rounds of 14 ms already saturate this machine. From the rows above, the blocks of 20 ms rounds cost about 8 cores, or 2.5 ms each, and rounds of 10 ms would need 16.

The kept changes then ran on a slower host of that type, where one group had 7.0 / 13.0 and 54 µs. 64 groups had 38 / 85 and 44 / 100, at 86 and 81 µs.
So the CPU ratio is 1.5 to 1.8, and **all three targets are missed**. Rounds of 20 ms are at the edge of saturation on these machines, and `pacing_interval_us = 3500` leaves more room.
No quiet run with AVX-512 exists.

`crash` refused 1.5% without the changes and 1.8% with them. Its execution hop took 160 to 210 ms on a saturated machine. Commit `3c6f41ba` made all rounds up to three times as long
with the node's request rate. On the slower host, 10.2% and 3.4% were refused with it and 7.6% without, at 0.3 to 2.6% steal time and no lower CPU time, so it was reverted.
