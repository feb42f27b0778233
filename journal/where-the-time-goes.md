# Where the time goes

All runs are of `ecbc5e24` at full size: 250,000 events/s, 64 shards and 2,000,000 resting orders. Four nodes and the generator shared an otherwise idle 32-vCPU Intel Xeon with AVX-512, for 8 to 10 s.
Steal time was below 0.1%, and no answer was wrong. Each column is one run.

## The table

Times are in ms. A phase has its mean over the fastest 99% of the events, and then over the slowest 1%, by the [latency budget](latency-budget.md).

| | limit | `peak` | `listing` | `retail` | `crash` |
| --- | --- | --- | --- | --- | --- |
| **p50, p99** | **1.2** | **5.3, 8.1** | **12.4, 31** | **15.6, 39** | **6.0, 140** |
| submit and sign | 0.01 | 0.6, 0.9 | 0.9, 3.3 | 1.4, 12.8 | 3.9, 26.5 |
| seal the log segment | 0.05 | 1.2, 2.4 | 2.2, 4.6 | 3.2, 5.5 | 3.0, 18.1 |
| propose | 0.09 | 0.5, 0.8 | 1.0, 2.4 | 1.4, 3.2 | 2.3, 6.7 |
| vote | 0.41 | 0.7, 1.1 | 1.3, 2.2 | 1.8, 3.0 | 2.4, 12.5 |
| order vote | 0.41 | 0.6, 0.8 | 0.8, 1.4 | 0.9, 2.1 | 1.4, 2.0 |
| commit | 0.04 | 0.1, 0.2 | 0.4, 1.3 | 0.8, 1.9 | 1.3, 10.4 |
| execute | 0.1 | 1.2, 1.9 | 5.9, 16.6 | 5.4, 9.8 | 7.0, 41.8 |
| receipt | 0.11 | 0.4, 0.8 | 1.0, 3.0 | 1.7, 5.1 | 3.5, 35.5 |
| blocks per second | | 571 | 309 | 197 | 472\* |
| **Nodes**: ms after a block's consensus time, for the second, third and last of four | | | | | |
| voted, median block | | 1.05, 1.10, 1.15 | 1.7, 1.7, 1.8 | 2.7, 2.7, 2.9 | 1.3, 1.4, 1.5\* |
| committed, median block | | 1.79, 1.82, 1.86 | 2.8, 2.8, 2.9 | 4.2, 4.3, 4.5 | 2.2, 2.3, 2.4\* |
| executed, median block | | 2.8, 3.0, 3.2 | 6.7, 7.8, 8.3 | 8.4, 9.6, 10.1 | 3.5, 3.6, 3.9\* |
| executed, p99 | | 4.5, 4.8, 5.9 | 18, 21, 26 | 18, 20, 23 | 67, 76, 114\* |
| **Threads**: % of their time in user code, in the kernel, on the disk, waiting for a CPU, and idle | | | | | |
| ordering, 1 per node | | 33, 8, 0, 0, 59 | 35, 6, 0, 3, 56 | 38, 5, 0, 7, 50 | 37, 8, 0, 6, 49\* |
| log, 1 | | 4, 5, 32, 0, 59 | 4, 3, 27, 1, 65 | 5, 2, 27, 1, 65 | 5, 5, 34, 1, 55\* |
| frontends, 2 | | 17, 10, 0, 0, 72 | 26, 15, 0, 2, 57 | 30, 13, 0, 6, 50 | 20, 11, 0, 5, 63\* |
| workers, 7 | | 16, 0, 0, 0, 84 | 26, 0, 0, 1, 72 | 30, 0, 0, 4, 66 | 24, 0, 0, 4, 72\* |
| cores of the nodes, and of the generator | | 9.6, 3.4 | 14.0, 5.9 | 15.8, 7.0 | 10.5, 4.1 |

\* From the other run of `crash`, below.

**The limit** is that of one order on an idle machine. It has six messages of 0.04 ms, each with the receiver's wake-up, and two log writes of 0.32 ms while four nodes share the disk.
The rest is one signature of 0.01 ms per step and its verification. At 1,000 events/s, the measured p50 is 1.5 ms, so the protocol is near its limit and the distance comes from load.
A burst adds the serial time of its busiest shard, which this column omits.

**The method.** The nodes' times are from `/timeline`. With four nodes, the second stands for half of them, and the third completes the quorum. Thread states are from `/proc`: `schedstat` for the CPU and its queue,
and the share of samples in state `D` for the disk. The kernel time of the frontends and the ordering thread is mostly sending and receiving.

## What it shows

- **No node is the slow one.** Each was last for 15 to 28% of the blocks in every phase, and until the commit the last is within 0.2 ms of the third. The tail begins in execution, where the last node has a checkpoint or more verification. Those two were not separated.
- **`peak` waits.** No thread is half busy. An order waits for the generator's interval and for the round, 1.8 ms together, and then for one worker that executes a block while six are idle. That calls for other coordination, not for less work.
- **`listing` has too much work on one thread**, the hot shard's, and waits for signature verdicts.
- **`retail` is busy.** It uses 23 of 32 vCPUs on average, so every burst queues for a CPU. A second run with 5.9% steal time had a p99 of 142 ms, and its slowest events spent 129 of 162 ms in the generator and the SDK.
- **In `crash`, the client can be the tail.** With another seed and 0.8% steal time, the p99 was 483 ms, and the slowest events spent 392 ms before the SDK had them.

## One cell on separate machines

On one machine, the generator and the nodes saturate the vCPUs together, so a run cannot show what limits a cell. The question was which thread of an eight-core server saturates first.
Four servers and four load machines ran `ecbc5e24` for 10 s, on shared hosts, with a user-space tunnel between them and a round trip of at least 2 ms.

| `peak` at | p50, p99 | steal % of each server | node cores | ordering thread: running, waiting for a CPU | vote to order vote, median |
| --- | --- | --- | --- | --- | --- |
| 250,000 events/s | 38, 108 | 34, 2, 18, 26 | 2.0 to 2.2 | 27 to 31%, 6 to 20% | 3.1 to 4.9 |
| 750,000 events/s | 64, 160 | 30, 1, 10, 4 | 3.2 to 3.8 | 30 to 38%, 22 to 32% | 4.1 to 5.3 |

Both runs refused nothing and had no violation. **No thread saturated**: at three times the peak, a node used under half of its server, because rounds grow and each event costs less. The latencies say little about qcx.
The hosts withheld up to a third of the CPU time, the tunnel competed for the rest, and one message with its log write took 3 to 5 ms instead of 0.6. The slowest server was the one with the most steal time: its execution had a p99 of 215 ms against 10 to 25.

Three further runs are void, so the question is open above that rate and for `retail`. They started at fixed times, and the load machines fell behind that schedule. Two ended in their set-up.
The checker rejected the third, whose books evidently still held the preload of the run before it.

## After sealing, parallel signing and earlier verdicts

These are three alternating runs of 6 or 8 s on the same machine, with sealing unless stated.

| profile | version | p50 | p99 | CPU |
| --- | --- | --- | --- | --- |
| `peak` | 0.3.0 | 6.2, 4.5, 5.2 | 10.3, 6.7, 61 | 41, 30, 35 |
| | `f5d7d0b3` | 5.1, 3.8, 4.9 | 8.6, 6.2, 9.8 | 43, 30, 41 |
| | `f5d7d0b3`, `--unsealed` | 4.7, 3.7, 5.1 | 8.1, 6.6, 8.9 | 41, 29, 43 |
| `retail` | 0.3.0 | 22, 9.6, 50 | 57, 26, 145 | 76, 68, 80 |
| | `f5d7d0b3` | 35, 20, 38 | 87, 75, 118 | 76, 68, 76 |
| | `f5d7d0b3`, `--unsealed` | 24, 29, 22 | 77, 85, 73 | 74, 76, 73 |
| `crash` | 0.3.0 | 8.1, 6.3, 5.9 | 284, 145, 174 | 49, 42, 41 |
| | `f5d7d0b3` | 6.6, 5.3, 6.9 | 297, 220, 249 | 53, 42, 52 |
| | `f5d7d0b3`, `--unsealed` | 6.4, 5.0, 6.8 | 626, 122, 645 | 56, 39, 55 |

The next table has the hops of its first seed, sealed, when the host was at its slower speed. The nodes' and threads' rows were not measured again.

| | `retail` | `crash` | `crash`, unsealed |
| --- | --- | --- | --- |
| **p50, p99** | **35, 87** | **6.6, 297** | **6.4, 626** |
| submit and sign | 3.3, 18.7 | 15.7, 94 | 40, 438 |
| seal the log segment, now with the signing | 6.6, 21.0 | 10.2, 41 | 10.4, 25 |
| propose | 4.6, 6.1 | 3.4, 7.6 | 3.9, 10.7 |
| vote | 4.2, 6.9 | 4.4, 11.9 | 3.6, 8.1 |
| order vote | 3.4, 4.5 | 3.3, 7.5 | 2.8, 5.6 |
| commit, with the decryption | 6.2, 11.5 | 10.3, 31 | 2.0, 3.3 |
| execute | 4.4, 7.0 | 11.4, 47 | 35, 101 |
| receipt | 4.9, 19.9 | 11.7, 79 | 16, 62 |
| the generator's cores | 7.9 | 4.8 | 4.6 |

**`retail` seemed slower than before.** Its p99 was 36 and 39 ms in the two runs without steal time above, and is now 73 to 85 unsealed. Those runs did not alternate.
[Alternating runs](verification-batches.md#batches-that-follow-the-backlog) later attributed most of the difference to the host and to sealing.

**What stands in the way.** `peak` is at three to four times the limit in the median, and still waits for rounds, whose fixed cost is half of its CPU time. On `retail`, the nodes and the generator need 27 of 32 vCPUs.
In `crash`, the slowest events still wait longest in the generator and the SDK, although their signing is parallel.

By the medians, sealing costs 6% of the p99 on `peak` and 12% on `retail`, and at most 4% of the CPU time. `crash` varies too much to compare. That is within the 15% that the default requires, but the ranges overlap, and [the runs without AVX-512](sealing-cost.md) missed it before decryption moved to the workers.

## Release 0.4.0

These are the hops of the third of the runs on the Xeon, at `fa1eeb3e`, in the form of the first table. The nodes' and threads' rows were not measured again.

| | limit | `peak` | `peak`, 60 s | `retail` | `retail`, sealed | `crash` |
| --- | --- | --- | --- | --- | --- | --- |
| **p50, p99** | **1.2** | **4.3, 9.8** | **5.4, 17.5** | **35, 100** | **61, 343** | **6.1, 212** |
| submit and sign | 0.01 | 0.5, 0.9 | 0.6, 0.8 | 3.0, 29 | 6.3, 62 | 5.4, 26 |
| seal the log segment | 0.05 | 1.3, 2.5 | 1.4, 7.8 | 6.1, 23 | 14.6, 59 | 6.2, 36 |
| propose | 0.09 | 0.4, 1.1 | 0.6, 1.8 | 4.2, 5.7 | 8.2, 31 | 4.3, 11 |
| vote | 0.41 | 0.6, 1.1 | 0.9, 5.2 | 3.3, 4.4 | 14.4, 41 | 3.8, 15 |
| order vote | 0.41 | 0.5, 0.9 | 0.8, 3.2 | 2.5, 4.0 | 11.0, 27 | 2.9, 5.2 |
| commit | 0.04 | 0.1, 0.2 | 0.1, 0.6 | 1.3, 2.5 | 22.9, 107 | 2.2, 17 |
| execute | 0.1 | 0.7, 3.7 | 0.9, 4.0 | 12.4, 16 | 10.5, 18 | 15.5, 60 |
| receipt | 0.11 | 0.4, 0.9 | 0.5, 1.5 | 4.5, 27 | 10.5, 23 | 6.6, 54 |

**The distance to the limit.** The median of `peak` is 3.6 times the limit, and half of the excess is the wait for the generator's interval and the round.
`retail` is bound by CPU time. A sealed event takes 99 µs of the 128 that 32 vCPUs have at that rate, of which about 28 are its signature and the two verifications. A burst of 10,000 events therefore needs 31 ms of the whole machine,
which exceeds the target of 25 ms. That target needs about half the CPU time, or a generator on another machine.

**Sealed `retail` can collapse.** In the second run, 14% were refused, goodput fell to 115,000 events/s, and the mean proposal hop was 646 ms. The cause was not traced. In the other two, the vote and commit hops are 3 to 17 times the unsealed ones,
which points to the ordering thread and to decrypting one block at a time. The signing threads, the [larger batches](verification-batches.md#batches-that-follow-the-backlog) and the [predecessor links](chained-sealed-orders.md) were all in that build, and the links' cost was not timed alone.

## `706f2dc9` without AVX-512

These runs are from a Zen 3 **without AVX-512**. They lasted 6 or 8 s. The two versions alternated, each with its own SDK and generator, and each cell lists its runs in order.
A refused event counts as infinite latency.

| profile | version | p50 | p99 | CPU | steal % |
| --- | --- | --- | --- | --- | --- |
| `peak` | 0.3.0 | 18.7, 9.4, 10.0 | 36.5, 19.2, 20.3 | 50, 50, 52 | 12.5, 0.1, 0.3 |
| | unreleased | 8.6, 7.6, 7.9 | 18.2, 16.0, 16.1 | 51, 49, 50 | 0.8, 0.1, 0.1 |
| `peak --fault kill` | 0.3.0 | 11.2, 10.7, 11.6 | 21.3, 25.0, 23.9 | 44, 43, 44 | 0.8, 0.1, 0.8 |
| | unreleased | 8.2, 8.0, 8.6 | 17.1, 15.8, 17.2 | 41, 39, 42 | 0.1, 0, 0.1 |
| `peak --rate 1000` | 0.3.0 | 5.9, 4.7, 4.8 | 10.8, 9.2, 9.1 | | 0 |
| | unreleased | 3.6, 3.5, 3.6 | 8.1, 7.4, 8.1 | | 0 |
| `timers` | 0.3.0 | 32, 32, 34 | 85, 76, 81 | 66, 67, 65 | 1.3, 0.2, 4.3 |
| | unreleased | 19, 19, 20 | 58, 60, 64 | 60, 60, 62 | 0.1, 0.1, 0.5 |
| `listing` | 0.3.0 | 134, 83, 134 | 0.8, 1.2, 2.2% refused | 75, 80, 80 | 6.3, 0.2, 0.1 |
| | unreleased | 18, 16, 20 | 135, 108, 171 | 70, 70, 72 | 0.2, 0.1, 0.3 |
| `crash` | 0.3.0 | 74, 88, 62 | 4.9, 4.3, 5.8% refused | 63, 66, 64 | 5.3, 0.3, 0.1 |
| | unreleased | 12, 10, 12 | 532, 523, 594 | 61, 60, 63 | 0.6, 0, 0.1 |
| `retail` | 0.3.0 | 845, 871, 1,652 | 16, 1.5, 23% refused | 131, 110, 133 | 0.3, 0.1, 0.1 |
| | unreleased | 245, 280, 318 | 596, 951, 687 | 99, 101, 100 | 0.2, 0.9, 2.0 |

The unreleased version refused nothing. `retail` still saturates this machine, so a longer run may be refused. [The journal](remaining-latency.md) has the time of each hop.

