# Where the time goes in the worst traffic

`retail` and `crash` at full size: 250,000 events/s, 64 shards, 30,000 accounts and 2,000,000 resting orders. Four nodes and the generator shared an otherwise idle virtual machine with 32 vCPUs.
No run had a wrong answer. [An earlier entry](where-the-time-goes.md#the-table) explains the method and the limit, which is that of one order on an idle machine.

    qcx-lab bench --profile retail --seconds 8 [--sealed]
    qcx-lab bench --profile crash --seconds 10 [--sealed]

## Before the changes

`f9972cef` with a counter of verifications, on an AMD Zen 3 **without AVX-512**, at a steal time of at most 0.6%. Each column is the first of two runs; `listing` and `peak` ran once, for 6 s.
Times are in ms. A phase has its mean over the fastest 99% of the events, and then over the slowest 1%. The phases count a refused event until the receipt of its retry.

| | limit | `retail` | sealed | `crash` | sealed | `listing` | `peak` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **p50; p99 or refused** | **1.2** | **775; 6.0%** | **577; 2,059** | **96; 2.2%** | **16; 1,315** | **81; 271** | **6.8; 14** |
| submit and sign | 0.01 | 175, 1,275 | 229, 1,235 | 110, 1,575 | 45, 522 | 7.2, 61 | 0.5, 1 |
| seal the log segment | 0.05 | 53, 85 | 66, 117 | 15, 52 | 38, 200 | 8.7, 39 | 1.4, 3 |
| propose | 0.09 | 44, 113 | 42, 116 | 8.7, 11 | 75, 241 | 5.9, 10 | 1.0, 2 |
| vote | 0.41 | 19, 28 | 21, 34 | 5.8, 5 | 23, 58 | 4.2, 6 | 1.1, 3 |
| order vote | 0.41 | 13, 20 | 24, 42 | 4.8, 3 | 19, 42 | 3.5, 5 | 1.0, 2 |
| commit, with the decryption | 0.04 | 12, 17 | 154, 308 | 3.8, 2 | 60, 138 | 2.2, 6 | 0.2, 1 |
| execute, with the verdicts | 0.1 | 473, 610 | 86, 206 | 337, 114 | 21, 46 | 49, 93 | 1.1, 3 |
| receipt | 0.11 | 68, 97 | 63, 83 | 62, 337 | 21, 51 | 9.1, 71 | 0.7, 1 |
| verifications per request | 2 | 5.7 | 3.9 | 4.6 | 2.0 | 4.6 | 2.0 |
| µs per event: nodes, SDK | | 144, 27 | 113, 27 | 72, 19 | 65, 22 | 88, 21 | 55, 17 |
| idle vCPUs | | 2.9 | 1.0 | 8.4 | 9.2 | 4.7 | 13.3 |
| blocks per second | | 40 | 44 | 370 | 364 | 217 | 535 |
| **Nodes**: ms after a block's consensus time, for the second, third and last of four | | | | | | | |
| committed, median block | | 39, 43, 56 | 146, 173, 212 | 3.3, 3.3, 3.4 | 3.9, 4.0, 4.1 | 8.5, 8.9, 10 | 3.0, 3.1, 3.1 |
| executed, median block | | 393, 477, 699 | 206, 232, 254 | 4.1, 4.4, 4.7 | 4.9, 5.1, 5.4 | 21, 23, 26 | 3.9, 4.1, 4.4 |
| executed, p99 | | 924, 1,000, 1,343 | 713, 731, 774 | 958, 1,220, 1,834 | 198, 246, 247 | 113, 129, 476 | 7.6, 7.8, 9.2 |
| **Threads**: % of their time in user code, in the kernel, on the disk and waiting for a CPU; the rest is idle | | | | | | | |
| ordering, 1 per node | | 31, 5, 0, 37 | 52, 5, 0, 32 | 38, 15, 0, 19 | 55, 15, 0, 9 | 35, 11, 0, 33 | 39, 21, 0, 4 |
| log, 1 | | 3, 2, 7, 7 | 5, 2, 13, 8 | 4, 8, 22, 11 | 5, 8, 31, 11 | 4, 5, 13, 10 | 4, 12, 27, 13 |
| frontends, 2 | | 18, 3, 0, 27 | 23, 4, 0, 30 | 19, 17, 0, 16 | 21, 19, 0, 12 | 22, 14, 0, 28 | 19, 20, 0, 7 |
| workers, 7 | | 67, 0, 0, 14 | 62, 1, 0, 19 | 38, 1, 0, 9 | 26, 1, 0, 9 | 53, 1, 0, 15 | 21, 2, 0, 5 |

These are all runs of that series, in which 0.4.0 alternated with it. A percentage is the share of refused events.

| | 0.4.0: p99 | node µs | `f9972cef`: p99 | node µs | verifications |
| --- | --- | --- | --- | --- | --- |
| `retail` | 5.8%, 7.7% | 139, 141 | 6.0%, 20.6% | 144, 141 | 5.7, 5.3 |
| sealed | 8.2%, 661 (2.4% steal) | 123, 88 | 2,059, 766 | 113, 92 | 3.9, 2.4 |
| `crash` | 7.9%, 3.1% | 72, 76 | 2.2%, 1.1% | 72, 73 | 4.6, 4.6 |
| sealed | 1,378, 631 | 65, 64 | 1,315, 3.9% | 65, 64 | 2.0, 2.1 |
| `listing` | 511 | 83 | 271 | 88 | 4.6 |
| `peak` | 13.5 | 55 | 14.1 | 55 | 2.0 |

**What it shows.**

- **Unsealed, the machine is busy with work that it need not do.** Workers take 108 to 114 of `retail`'s 141 to 144 µs, because each request is verified over five times. The wait is in the execution hop.
- **Sealed traffic has the other bottleneck.** We expected sealing to add to the unsealed cost, but sealed `retail` was cheaper in all four pairs. Its blocks reach execution later, so probably more attestations arrive in time.
  Sealed `crash` verifies only twice and still refuses events, with 9 idle vCPUs. Its ordering thread runs 70% of the time, the calm seconds included, and the wait is in the proposal and the commit.
- **Two verifications will not be enough.** With 2.4, sealed `retail` still left only 2.7 vCPUs idle, at a p50 of 336 ms.
- **The serial threads queue behind the workers.** In `retail`, the ordering thread waits for a CPU as long as it runs.
- **Why the last node is last.** In `crash`, each node was last for 22 to 28% of the blocks, so none is slower. In unsealed `retail`, one node was last for 38 to 79%: once it lags, it stays behind.

**The profile**, by `perf` on a Zen 4 with AVX-512. That host withheld 28% of the CPU time in the unsealed run and 5% in the sealed one, so only the shares mean anything.

| thread | cores on `retail`; sealed | largest parts, unsealed |
| --- | --- | --- |
| workers | 8.2; 8.1 | curve arithmetic over 25%, prefetch passes 11%, copies 4% |
| generator and SDK | 5.3; 6.7 | signing over 28%, kernel 13%, copies 5% |
| frontends | 2.7; 2.9 | kernel 27%, hash lookups 14%, copies 8%, rate limits 6% |
| ordering | 2.1; 3.1 | kernel 26%, hash lookups 11%, copies 11%. Sealed, `ArrivalMap::get` alone has 13%. |
| history | 1.3; 1.2 | page allocation 20%, copies 11% |
