# Market traffic and isolation cases

## Problem

The generator had a fixed price, few fills and no resubmissions. Version 0.1.0 held its peak with a
p99 of 8 to 31 ms, but workloads of a crash, a listing and retail traffic at the same mean rate
waited for tens of seconds. The benchmark could show neither those faults nor their repair.

## The generator

The reference matcher could have told the generator which orders are open, but it also keeps escrow
and three ordered indexes per order, and it cannot pick an account's random order. The generator has
a small book of its own instead; the two were not timed against each other. A test feeds its rows
to the reference and requires that no cancel misses and no post-only order crosses.

The fixed-price generator stays for the other profiles. The fault tests and their recorded failing
seeds use it, and a new generator would have changed their workloads.

Nodes of 0.1.0 on 32 vCPUs, unpinned, for 10 s. Each row is one run, and only one was quiet.

| profile | p99 ms | longest wait ms | refused | node µs per event | steal |
| --- | --- | --- | --- | --- | --- |
| `peak` | 40 | 63 | 0 | 50 | 10.6% |
| `crash`, first attempt | 4,127 | 18,117 | 0 | 80 | 1.5% |
| `crash` | infinite | 21,942 | 6.5% | 83 | 2.8% |
| `listing`, first attempt | 110 | 12,256 | 0 | 75 | 1.1% |
| `listing` | 49 | 7,216 | 0 | 70 | 0.3% |
| `retail` | 50,997 | 67,467 | 0 | 183 | 1.2% |
| `timers`, first attempt | 41 | 126 | 0 | 58 | 6.6% |
| `timers` | 46 | 159 | 0 | 56 | 5.2% |

The wrong guess was that the right means suffice. The first `crash` had them all and nothing was
refused. It now has two shocks and two seconds at twice the rate, and nearly every event of a surge
has its own signature. These changes were not measured apart. `crash` and `retail` now fail as the
workloads that they model did. `listing` (148 ms or more there) and `timers` (51 to 113 ms) remain easier.

We later compared their measured properties with those of the workloads. `timers` matches: 1.9 events per account and timestamp, 3 fills
per 100 events, 0.1% resubmitted and 8 times the mean for 10 ms. `listing` deviated in runs below 10 s, where its surge lasted a tenth of the run:
at 3 s, its shard got 186,000 events/s instead of 290,000. The surge now lasts a second. That does not change the 10 s runs above, so their gap
remains unexplained. `crash` is harder than its model, whose rate doubles for one second instead of two.

## Isolation cases

The expensive input uses raw connections where the SDK would pace and retry it. The figure is the
longest wait for a receipt in the other shard, in ms. Six or seven clusters shared the 32 vCPUs in
each of these single runs, so the smaller figures include their contention.

| case | 0.1.0 | with work metering | ten times the size |
| --- | --- | --- | --- |
| `self-crossing-fok` | not measured | 46 | 227 |
| `oversized-fok` | over 30,000, and so was the restart | 32 | 30 |
| `open-orders` | 390 (1,134 MiB) | 179 (610 MiB) | not measured |
| `book-reads` | 16,364 | 45 | 56 |
| `depth-reads` | not measured | 105 | 134; a read waited 415 |
| `waiting-reads` | 96 | 95 | 317 |
| `mass-cancel` | 4,120 (1,519 MiB) | 123 (135 MiB) | 492 (753 MiB) |

Two first attempts did not harm 0.1.0: a `fok` larger than a book of one level (73 ms), and depth
reads of one level (62 ms). They now use one lot and 270,000 levels. `waiting-reads` does not
reproduce its fault either. An untested guess is that the limit is per frontend, and this machine has several.
