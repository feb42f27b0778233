# Many groups in one node

## Problem

In release 0.1.0 a group had seven threads, six peer connections and its own log, and made blocks as fast as a lone
group does. At `peak`, 8 groups had a p99 of 380 ms with refusals, and 64 groups refused 30% of the events.
A block costs a replica about 0.5 ms of CPU time and two fsyncs, whatever it holds. The disk does about 20,000 fsyncs
per second for all four nodes.

## Threads and connections

| option | result |
| --- | --- |
| One network thread, and the ordering stages on the worker pool | Not built. Every vote would pass two more queues, also with one group. |
| One ordering thread per node | Not built. With 64 groups, ordering needs 1.4 cores. |
| Four channels, each with one thread that owns its connections | Chosen. One group keeps its path. Both ends must agree on a group's channel, so the count is fixed. |

An idle node with 64 groups, in one run on a loaded 32-core machine:

| | threads | descriptors | wake-ups per second | CPU, ms per second | resident MiB |
| --- | --- | --- | --- | --- | --- |
| release 0.1.0 | 457 | 2,018 | 2,474 | 194 | 734 |
| shared threads | 71 | 161 | 332 | 24 | 115 |
| the same with one group | 54 | 56 | 47 | 3 | 46 |

## The write-ahead log

A moved or copied group directory must never hold an outdated log, because its replica could then vote twice.

| option | result |
| --- | --- |
| A log per group on a thread pool | Not built. 64 groups need 26,000 fsyncs per second on the benchmark's one disk. |
| A shared journal in front of the groups' logs | Not built. After a crash, each group's own log is outdated and looks valid. |
| The records move to a shared log at the start, and back at the stop or the next lock | Chosen. A directory has its latest log or none, and the recovery tools are unchanged. |

## Pacing

Delaying proposals would have made the view timer and the leader reputation punish the delay. Delaying segments does
not, because the timer starts only when a segment is outstanding.

Single 5 s runs of `peak` on a shared 32-vCPU machine, all but the first row with 200,000 resting orders. Each row adds to
the one above. A cell has the p99 in ms, the CPU time of all nodes in µs per event, and the steal time.

| step | commit | 8 groups | 64 groups |
| --- | --- | --- | --- |
| shared threads, connections and log; rounds of 4.2 and 12 ms | `2bafb4d` | 56, 74, 4% | 190, 86, 1% |
| the same | `e678f80` | 46, 74, 3% | 188, 78, 15% |
| no empty block after a round, inputs wait for a near timer, fewer history fsyncs | `b73e0af` | 33, 73, 0% | 199, 80, 8% |
| rounds of 7 and 20 ms | | 17, 56, 0% | 160, 79, 2% |
| a relay delay of a third of a round | `3bd3e35` | 23, 61, 1% | 127, 78, 1% |
| a channel's groups start their rounds together (chosen) | `f6e7c79` | | 40, 68, 1% |
| all four channels start together (one line: no offset) | | 22, 60, 4% | 47, 63, 0% |

- Every round had a second, empty block, whose only use was to prove the commit to a restarted peer. The next round's block does that too.
- Shorter rounds were slower. Above about 24 busy cores, threads waited in run queues while 8 CPUs were idle.
- We guessed that late frontends caused a flood of relayed requests. With the longer delay under 2% were relayed, but
  the CPU time did not fall, so that was not the cause.
- We first let each group keep its own phase, to spread the load. That was the largest mistake. The groups shared a
  thread and a socket, but rarely a wake-up or a write.
- Without the short time slices, the chosen row was 40, 67, 1%. They were not measured again with one group.
- Signature batches across groups were not built. A round gives a batch of one group's requests, and batch verification
  was about a seventh of the workers' time with 64 groups.

## The default

One group stays the default. It has the lowest CPU time on every profile. Where the machine is nearly full, that decides
the latency too. These are single 5 s runs at `f6e7c79` without LTO, each with its own seed, at 0 to 8% steal time.
A cell has the p50 and the p99 in ms, or the refused share if it exceeds 1%, and the µs of node CPU time per event.

| profile | 1 group | 2 groups | 8 groups | 64 groups |
| --- | --- | --- | --- | --- |
| `peak` | 7, 28, 49 | 7, 22, 53 | 9, 24.9, 62 | 22, 51, 70 |
| `crash` | 17, 4%, 57 | 14, 4%, 62 | 225, 12%, 74 | 566, 12%, 83 |
| `listing` | 30, 176, 63 | 28, 286, 68 | 58, 216, 77 | 239, 2%, 83 |
| `retail` | 114, 490, 85 | 121, 520, 86 | 276, 1.5%, 92 | 1,306, 25%, 113 |
| `timers`, at 22 to 29% steal time | 72, 190, 49 | 88, 254, 52 | 92, 222, 64 | 283, 663, 70 |

With one group, four alternating runs on a contended host showed no difference between the nodes before and after the
sharing. Both follow the steal time. We had expected a gain, but a lone group wakes its threads as often as before.

| one group, `peak` | p99, ms | µs per event | steal time, % |
| --- | --- | --- | --- |
| before | 82, 42 | 44, 51 | 24, 16 |
| after | 48, 70 | 50, 48 | 17, 20 |
