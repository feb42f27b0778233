# Pinning threads

At peak, 5 to 7 CPUs were idle while threads waited in run queues, and each hand-over between threads had a p99
of about 3 ms. Single 5 s runs on Zen 5, p50 / p99 in ms:

| layout | runs |
| --- | --- |
| no pinning | 13.2 / 30, 11.0 / 34 |
| ordering with the log, execution, frontends and load threads pinned | 9.2 / 31, 10.2 / 26 |
| also short scheduler slices, and `SCHED_IDLE` for history and checkpoints | 10.6 / 24, 7.7 / 19 |
| pinned, with idle CPUs kept spinning | no gain without steal time |

Steal time explains more of the spread than the layout does. Slices alone gained nothing, so they were not built at first.

`SCHED_IDLE` for history was a mistake. At 700,000 events/s it got 0.4 of the 2.2 cores that it needs, and goodput
was 509,000/s against 641,000 without pinning. Only the checkpoint thread keeps that policy.

A node cannot know which CPUs are its own, so it pins only to those in `threads.cpus`.
[peak-latency.md](peak-latency.md#second-pass) has the alternating runs.

## Time slices

"Slices alone gained nothing" was true and misleading. A trace per block showed that they cut the time from proposal
to commit from 3.8 to 2.8 ms. The smaller blocks then saturated execution, and the p50 rose to 67 ms. Single 4 to 5 s
runs on Zen 5, p50 / p99 in ms:

| layout | result |
| --- | --- |
| pinned | 12.5 / 30 |
| with slices and smaller execution jobs | 10.6 / 23 |
| also a 2.5 ms block interval and two frontends (chosen) | 10.5 / 20 |
| the same without pinning | 13.7 / 25 |
| the same with verification unpinned at a lower priority | 11.3 / 23 |
| the same with only ordering and frontends pinned | 11.5 / 26 |
| `SCHED_FIFO` by stage instead of slices | 22 / 67; an fsync took 2.9 ms instead of 0.6 |

On Zen 3, the [alternating runs](peak-latency.md#third-pass) show no gain beyond noise.
