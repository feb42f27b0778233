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

## After the changes

`e7159da7` alternated with 0.4.0 on the same kind of Zen 3, **without AVX-512**, with a new seed per round. No run had a violation, and every event was certified in the end.
That commit had a time limit on the backlog, which was removed afterwards. It decided when a node refuses, so **the refusals below may differ in later commits**, which were not measured. A star marks 1.4 to 33% steal time; the other runs had under 1%.

| | 0.4.0: p99 or refused | µs: nodes + SDK | `e7159da7`: p99 or refused | µs: nodes + SDK | verifications |
| --- | --- | --- | --- | --- | --- |
| `retail` | 22%, 1.7%, 38% | 176, 162, 158 | 196, 181, 334 | 113, 114, 112 | 2.03 to 2.05 |
| sealed | 19%, 865, 13% | 151, 127, 148 | 327, 385, 1,139 (0.4% refused) | 116, 117, 120 | 2.01 to 2.03 |
| `crash` | 5.8%, 2.5%, 3.0% | 92, 92, 92 | 476, 565, 386 | 82, 81, 81 | 2.04 to 2.12 |
| sealed | 1,597 (0.9%), 928, 1,395 (0.7%) | 85, 88, 85 | 546, **3.3%, 1.6%** | 84, 85, 85 | 2.01 to 2.10 |
| `listing` | 340, 725\* (0.3%), 465 | 102, 113\*, 106 | 105, 477\*, 71 | 97, 73\*, 96 | 2.01 to 2.03 |
| `peak` | 14.3, 64\*, 15.2 | 70, 65\*, 72 | 14.1, 30\*, 13.3 | 73, 67\*, 70 | 2.01 |
| `retail --fault kill` | | | 146, 182, 192 | | |
| `equivocate`; `forge`; `censor` | | | 236; **480**; 472\* | | 2.3; 2.4; 2.0 |
| `crash --fault kill` | | | 207, 396\*, 240 | | |
| `equivocate`; `forge`; `censor` | | | 399; 505; 363 | | 2.4; 2.6; 2.1 |

The table of the first round, in the form of the one above:

| | limit | `retail` | sealed | `crash` | sealed | `listing` | `peak` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **p50; p99** | **1.2** | **69; 196** | **130; 327** | **9.4; 476** | **11; 546** | **24; 105** | **7.2; 14** |
| submit and sign | 0.01 | 21, 139 | 40, 191 | 33, 384 | 62, 477 | 1.7, 26 | 0.5, 1 |
| seal the log segment | 0.05 | 9.2, 14 | 15, 27 | 5.7, 13 | 7.1, 12 | 4.4, 15 | 1.4, 3 |
| propose | 0.09 | 7.5, 9 | 13, 20 | 4.5, 11 | 4.7, 8 | 3.9, 8 | 1.1, 2 |
| vote | 0.41 | 5.5, 7 | 10, 16 | 3.4, 7 | 4.2, 7 | 3.1, 6 | 1.1, 2 |
| order vote | 0.41 | 5.0, 8 | 8.9, 15 | 3.4, 9 | 3.7, 5 | 2.6, 5 | 1.1, 2 |
| commit, with the decryption | 0.04 | 3.6, 5 | 21, 33 | 2.3, 6 | 10, 19 | 1.5, 4 | 0.2, 1 |
| execute, with the verdicts | 0.1 | 17, 19 | 21, 33 | 17, 44 | 13, 27 | 11, 29 | 1.2, 4 |
| receipt | 0.11 | 7.1, 11 | 10, 18 | 5.5, 31 | 6.5, 16 | 3.1, 25 | 0.7, 2 |
| idle vCPUs | | 3.4 | 2.9 | 10.4 | 9.8 | 7.1 | 12.7 |
| blocks per second | | 121 | 78 | 441 | 424 | 260 | 531 |
| **Nodes**: second, third and last | | | | | | | |
| committed, median block | | 17, 18, 21 | 33, 38, 50 | 3.2, 3.2, 3.3 | 3.6, 3.7, 3.8 | 7.3, 7.6, 8.4 | 3.3, 3.3, 3.4 |
| executed, median block | | 32, 35, 38 | 51, 56, 69 | 4.1, 4.3, 4.6 | 4.5, 4.7, 5.0 | 12, 13, 14 | 4.2, 4.4, 4.7 |
| executed, p99 | | 62, 65, 71 | 130, 148, 200 | 81, 84, 93 | 72, 81, 112 | 48, 52, 71 | 7.9, 8.6, 9.6 |
| **Threads**: user, kernel, disk, waiting for a CPU | | | | | | | |
| ordering | | 43, 8, 0, 35 | 53, 6, 0, 29 | 40, 19, 0, 11 | 49, 18, 0, 11 | 41, 13, 0, 23 | 39, 23, 0, 4 |
| log | | 5, 3, 14, 8 | 6, 2, 18, 8 | 5, 10, 27, 11 | 5, 9, 27, 11 | 4, 6, 20, 9 | 5, 12, 28, 12 |
| frontends | | 26, 8, 0, 32 | 26, 7, 0, 33 | 19, 20, 0, 12 | 20, 19, 0, 12 | 24, 21, 0, 19 | 19, 20, 0, 7 |
| workers | | 49, 1, 0, 21 | 49, 1, 0, 22 | 27, 2, 0, 10 | 27, 2, 0, 10 | 34, 1, 0, 14 | 22, 2, 0, 6 |

Each node was last for 17 to 33% of the blocks, so none is the slow one. The gain is mostly that of [two verifications per request](two-verifications-per-request.md): only the workers' CPU time fell, from 91–108 to 57 µs on `retail`.
The frontends, the ordering thread and the SDK cost no less per event than before, but their batches are now smaller, so these runs cannot show their own changes' gains.

### With AVX-512

The same two commits alternated on an AMD Zen 4 whose host was contended. Each cell has the p99 or the refused share, and then the steal time in %. No run had a violation, and every event was certified in the end.

| | 0.4.0 | µs: nodes + SDK | `e7159da7` | µs: nodes + SDK |
| --- | --- | --- | --- | --- |
| `retail` | 319 (10), 555 (19), 236 (9) | 96, 89, 99 | 262 (13), 958 (30), 187 (9) | 90, 82, 98 |
| sealed | 332 (3), 49% (3), 51% (10) | 101, 142, 137 | 283 (3), **13%** (4), **10%** (9) | 102, 110, 110 |
| `crash` | 448 (2), 1,343 (9; 0.7% refused), 514 (12) | 70, 78, 70 | **2.7%** (48), 321 (8), 266 (9) | 53, 74, 72 |
| `peak` | 70 (19), 13.1 (4), 12.2 (3) | 55, 58, 57 | 21 (10), 19 (6), 9.6 (0.6) | 60, 60, 56 |
| `peak`, 60 s | | | 10.4 (0.9) | 57 |

Only two of these runs are quiet, so they judge no latency target. At similar steal times, `retail` had 0.8 times the p99 and 0.93 to 0.99 times the CPU time, and `crash` 0.24 and 0.52 times the p99. Sealed `retail` still collapses, although less deeply.

## What stands in the way

| target | result | the obstacle, and the measurement that shows it |
| --- | --- | --- |
| `retail`: nothing refused, and a p99 of 400 ms; the goal is 100 | The first is met, and the goal is missed. | 113 of the machine's 128 µs per event are used, so every burst queues for a CPU. The slowest 1% spend 115 to 291 ms before the SDK has sent them. |
| `crash` and `listing`: nothing refused, and half the p99; the goals are 150 and 50 | The first is met, and the goals are missed. `listing` has only two quiet runs. | The slowest 1% of `crash` spend 310 to 527 ms in the generator and the SDK, and only 27 to 56 in execution. The hot shard no longer decides it. |
| sealed within 15% of unsealed | **Missed.** `retail` takes 1.7, 2.1 and 3.4 times as long. `crash` took 1.15 times once, and refused more than 0.4.0 twice. | Sealing costs only 2 to 7% more CPU time, but a part is on the ordering thread, which is runnable for 88% of `retail`. In the three runs with refusals, the proposal hop rose from under 23 to 125–193 ms. That second state was not traced. |
| 0.85 times the CPU time of `retail`; the goal is 0.5 | 0.70 without AVX-512. **With AVX-512, which the target names, it is probably missed**: 0.93 to 0.99 on a contended host. | Workers still take 57 of the nodes' 86 µs. At about 20 µs a signature, we estimate that the two verifications take 40 of those. |
| `peak`: no worse; the goal is 3 ms | Equal, in two quiet runs each | [As before](remaining-latency.md#what-stands-in-the-way) |
| a faulty operator: at most twice the p99 | Met with `kill` and `equivocate`, and on `crash`. **Missed with `forge` on `retail`**, at 2.5 times the median; `censor` had 7.8% steal time. | `forge` adds 0.4 verifications per request and 6 µs, of the 15 that are free. Each lying fault ran once. |
| `retail` and `crash` with AVX-512: half the p99 | **Not judged**: no quiet machine had it. It is probably missed on `retail`, and about met on `crash`. | Repeated verification cost less there, so removing it gains less. |
