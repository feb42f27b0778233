Partly superseded: [the heap reserve returned](page-faults.md).

# Removing pinning, idle polling and the heap reserve

## Problem

Three mechanisms each corrected the one before. Pinned threads made virtual CPUs halt, so idle polling kept them
running. Polling hurt on a quiet host, so a steal monitor switched it. All three were in `qcx-transport`, so the SDK
depended on them. A fourth, the heap reserve, touched up to 320 MiB twice a second. Each had been chosen from single runs.
Commit `4adba80` is the last that holds the code.

## Measurements

All runs are `peak` on a shared 32-vCPU machine, with release 0.1.0.

| five alternating pairs | p99, ms |
| --- | --- |
| pinning, idle polling and the steal monitor, which use up to 10 more cores | 71, 10, 15, 10, 12 |
| none of them (chosen) | 10, 9, 8, 9, 19 |

| alternating 6 s runs | p99, ms | slowest event, ms | node CPU, µs per event | steal time, % |
| --- | --- | --- | --- | --- |
| heap reserve, and freed pages stay mapped | 13.5, 12.2 | 21, 21 | 53.7, 53.1 | 3.6, 1.9 |
| freed pages stay mapped (chosen) | 16.2, 88 | 27, 129 | 50.6, 45.1 | 5.5, 18.3 |
| mimalloc returns pages after 1 s | 15.6, 31 | 40, 74 | 54.2, 52.8 | 1.0, 4.7 |

Latency follows steal time more than any row, so these runs cannot show a small gain of the reserve. At equal or lower
steal time, returning pages had the slower tail, and keeping them is one line. So that line stays.

## A wrong step

The short time slices moved to `qcx-node`, and the load generator lost its own with the move. The nodes' threads could
then always preempt it, which changes the measurement. `qcx-lab` now gives its local load threads the nodes' slice.
