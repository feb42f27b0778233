# What the removal of the wrong answers cost

Four changes since 0.3.0 touch the order's path: the [match time](match-time.md) adds 10 bytes to each leaf, [the clock](wall-clock.md) is read twice more per ordering iteration,
[requests have a new format](request-format.md), and [matching is apart from settlement](one-matching-rule.md). Their own measurements disagreed. Instruction counts gave 1.5% more in the
engine and 400 to 850 fewer instructions per event in decoding. Whole runs gave 0 to 5% more CPU time, but on a host with 47% steal time.

So release 0.3.0 and `f90d5fd7` ran alternately on an otherwise idle 32-vCPU AMD EPYC virtual machine, with `qcx-lab bench --seconds 15 --seed 7301`. Each cell lists its runs in order.
Latencies are in ms, and CPU is the four nodes' µs per event. No run had a violation. Steal time was below 0.2%, except for 1.7% in the second `retail` run of the new build.

| profile | build | p50 | p99 | CPU |
| --- | --- | --- | --- | --- |
| `peak` | 0.3.0 | 9.2, 9.6, 9.5 | 18.9, 17.8, 17.8 | 50.7, 50.3, 50.4 |
| `peak` | `f90d5fd7` | 9.0, 9.6, 9.3 | 18.1, 17.6, 18.0 | 49.3, 50.3, 49.7 |
| `retail` | 0.3.0 | 1,723, 646, 1,079 | none | 118, 113, 115 |
| `retail` | `f90d5fd7` | 1,185, 3,096, 1,346 | none | 117, 122, 115 |

On `peak`, the changes together cost nothing that these runs can show. They were not timed one by one.

`retail` saturates this machine with either build, so it has no finite p99 and says little about the changes. It needs 113 to 122 µs here, against 74 on the machine of earlier studies.
The runs did not record the processor's features. A lack of AVX-512 would explain it, and has to be ruled in or out before any speed figure from this kind of machine is compared with an older one.
