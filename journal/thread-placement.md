Superseded by [the removal of pinning and idle polling](unpinned-threads.md), except for the time slices.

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

## Idle polling

We had treated steal time as capacity that the host withholds. Most of it is the delay in waking a halted virtual CPU:
with every CPU kept running, it fell from 5 to 7 cores to under 1. Single 5 to 6 s runs on a busy Zen 5 host, alternating:

| idle CPUs | p50, ms | p99 of each second after the first, ms |
| --- | --- | --- |
| halt (three runs) | 32, 22, 31 | 31 to 66 |
| repeat `pause`, with or without `sched_yield` (four runs) | 14 to 15 | 23 to 56 |
| repeat `sched_yield` (chosen) | 12.5 | 19 to 25 |

Polling at all times (`11013f7`) was wrong. On a quiet Zen 3 host it raised the p50 in five of six runs, probably
because it takes cycles from sibling threads. So it now waits for steal time. The same runs chose two defaults.
Each cell has three alternating 10 s runs, and the last three rows each add to the one above.

| setting | p50 | p99 | p50 with spare CPUs | p99 with spare CPUs |
| --- | --- | --- | --- | --- |
| no polling | 17.1, 12.3, 13.2 | 36, 35, 38 | 15.3, 10.9, 10.4 | 38, 33, 33 |
| polling | 29.4, 15.6, 13.5 | 88, 38, 35 | 15.0, 12.7, 13.2 | 36, 38, 38 |
| a block interval of 1.5 ms instead of 2.5 (chosen) | 13.8, 14.1, 12.8 | 33, 39, 60 | 11.6, 14.0, 10.0 | 31, 43, 45 |
| jobs of 48 events instead of 96 (chosen) | 11.3, 12.2, 11.9 | 30, 31, 38 | 11.5, 10.4, 10.8 | 30, 30, 39 |
| read and segment intervals of 250 µs | 14.1, 14.0, 11.4 | 38, 36, 35 | 11.2, 12.2, 9.7 | 29, 34, 34 |

"Spare CPUs" (`d2e952c`, reverted) confined history, checkpoints and the heap reserve to CPUs without a pinned thread.
It did not lower the p99. Neither did pinning the execution workers.

The first second of a run often had a p99 of 50 to 180 ms, while the heap reserve refilled after the preload. Each
first touch of a page stalls its virtual CPU. The timed phase now starts 1 s later, which is a change of the
measurement and not of the product.
