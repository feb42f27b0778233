# The load generator's share of the machine

## Problem

The generator and its SDK clients took 5 of 32 vCPUs on `peak`, 7 on `retail` and 9 on `capacity`. The aim was to halve that.
**It fell by 12 to 15% on `peak` and `capacity`, and by about 4% on `retail`.**

| % of the samples, before | signatures | kernel | TLS | allocator and copies | hashes and encoding | SDK state | driver |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | 10 | 41 | 9 | 9 | 7 | 19 | 5 |
| `retail` | 34 | 17 | 3 | 10 | 6 | 25 | 5 |

Signatures, the kernel and TLS exceed half on both, so halving needs fewer packets or signatures, not faster bookkeeping.
Unless stated, runs here lasted 3 to 5 s, with 200,000 resting orders, on an otherwise idle Zen 5.

## Result

Both versions used the same nodes and were built without LTO. `peak` had 10,000 accounts, and alternated.

| profile | version | generator µs per event | bytes received per event | p99 ms |
| --- | --- | --- | --- | --- |
| `peak` | before | 19.8, 20.2 | 323, 322 | 14.5, 14.7 |
| | after | 16.8, 17.7 | 199, 200 | 12.7, 11.6 |
| `capacity` | before | 9.6 | 252 | 322 |
| | after | 8.5 | 108 | 185 |

Three more pairs on `peak`, with LTO, gave 17.6, 19.0 and 19.0 µs against 15.3, 16.1 and 17.1. Their p99 was **worse**: 13, 10 and 18 ms against
21, 13 and 23. That generator also had the heap reserve, whose thread may still be mapping pages in a run of 3 s. We did not confirm that cause.

## Each change

**A busy account was divided among all threads.** A node sends an account's results to every connection of its key, so the largest maker's
leaves were sent and verified once per thread. Dividing it among the fewest threads accounts for the fall in received bytes.
An SDK user pays the same for logging one key in on several clients.

The other changes were timed on `retail` at 110,000 events/s, with 4 threads and 32 clients, one run each. The threads stayed 97% busy,
because **a thread spends what it saves on smaller packets**. So the table gives the samples of the driver, the SDK's state and the allocator,
per 100 samples of signatures. Each row adds to the one above.

| version | bookkeeping | send lag p50 ms |
| --- | --- | --- |
| before | 96 | 2.25 |
| The driver prefetches rows and origins. | 95 | 1.78 |
| The SDK reuses pipelines and queues, indexes digests only after a refusal, and stores the median clock offset. | 86 | 1.69 |
| It prefetches the state of 16 leaves at once. The header cache has a read-write lock and 8 times the slots. | 75 | 1.05 |

A message is also queued and encoded once for all four nodes. Its copies were 2% of the samples; the change was not timed alone.

## What lost

**A LIFO cache in front of mimalloc.** `mi_wmalloc_small` had 4 to 5% of the samples, and we guessed that it cycled through cold memory.
On `peak` its misses only moved to the first use of each block: 19.6 µs per event against 19.4, and 51.4 against 49.9 in the nodes.
On `retail` it was 28.2 against 28.3.

**More threads.** In the surge of `crash`, 8 threads fall 70 to 190 ms behind the schedule, so its target of 50 ms is out of their reach.
Commit `b3f145a` sized the generator by the workload's busiest second, and the next commit reverted it. The added threads keep the schedule
better, but the lag had been smoothing the surge, and the nodes then refuse more. Single runs, with several versions of the nodes:

| profile | threads, send interval | send lag p99 ms | p99 ms | refused % |
| --- | --- | --- | --- | --- |
| `crash`, three pairs, 1 to 2 million resting orders, 5 to 6 s | 8, 1 ms | 133, 188, 71 | 685, 1,200, 335 | 0.9, 0.8, 0 |
| | 16, 2 or 3 ms | 19, 31, 45 | ∞, ∞, ∞ | 6.3, 6.1, 2.7 |
| `retail`, 500,000 resting orders | 8, 1 ms | 27 | 133 | 0 |
| | 11, 2 ms | 21 | 118 | 0 |
| `timers` | 8, 1 ms | 12 | 47 | 0 |
| | 16, 1 ms | 4.5 | 68 | 0 |

Restore that commit once the nodes hold `crash` with `--threads 16 --send-interval-us 2000`.

**A longer send interval.** On `retail`, 3 ms seemed to lower the p99 from 456 to 106 ms at equal CPU time, but later runs with it had 93 to 389 ms.
Their p99 followed the load threads' page faults, which took 0.1 to 6% of the samples.

## Many clients

One run each on `peak`. With 4,096 clients, an event cost 22.7 µs and the p99 was 23 ms. With a client for each of 4,800 accounts and later nodes,
they were 21.6 µs and 16 ms. The limit of 20,000 open files allowed no more clients.

## A second attempt, after the overload controller

A profile of `retail` was flat. Signing took about 30%, of which the field inversion is the largest part, and the signing library has no call that shares it.
Outside signing, no function of the SDK had more than 2.5%. So we tried two changes of structure. **Both were reverted.** Their commits precede the one that added this section.

The two builds alternated three times on 32 AMD vCPUs without AVX-512, with 300,000 resting orders and 8,000 accounts, for 3 to 6 s. Cells list the runs in order.
The first run without the changes had 12 to 18% steal time in its profiles, and is in parentheses.

| case | figure | before | with both changes |
| --- | --- | --- | --- |
| One client sends bursts for 2,000 accounts | p50 ms | 65, 54, 50 | 41, 49, 44 |
| | p99 ms | 79, 70, 66 | 57, 55, 63 |
| | node µs per event | 98, 69, 63 | 112, 110, 112 |
| `crash` at 200,000/s, 8 and 16 threads | send lag p99 ms | (120), 46, 33 | 22, 30, 15 |
| | p99 ms | (443), 209, 195 | 261, 408, 313 |
| | generator µs per event | (21), 20, 20 | 26, 25, 26 |
| `timers` at 150,000/s, 8 and 15 threads | p99 ms | (54), 36, 36 | 43, 39, 38 |
| `peak`, 8 threads in both | p99 ms | (22), 13.8, 13.7 | 13.9, 13.1, 14.4 |

**"Size the load generator by the workload's bursts"** halved the send lag in `crash`, and the p99 still rose. The added threads took another core, and the burst reached the nodes
more steeply. We had guessed that the lag was a part of the latency that could simply be removed. On one shared machine it mostly moves to the nodes.

**"Write a burst's requests while the rest is being signed"** writes to the sockets after every 64 signatures. Only this change affects the first case, where it saves about a fifth of the latency
and raises the nodes' CPU time by over half, probably because the burst takes more rounds. It was not timed alone on `crash`, so it may share the blame there. It is worth that measurement.
