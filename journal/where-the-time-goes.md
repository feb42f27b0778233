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
