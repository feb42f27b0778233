# Cost of the sealed default and the salts

*Old* is `8f0e7cdc`, and *new* is `f9f7f32c`. Between them, sealing became the default, [salts](leaf-salts.md) doubled the result leaves, and the backlog got [a time limit](time-limit-of-a-backlog.md).
The published figures were of unsealed venues, so they no longer described the default. Later commits were not measured.

## Method

Release builds alternated, old first, on one otherwise idle virtual machine with 32 vCPUs of an AMD Zen 3 (family 25, model 1) without AVX-512.
Each version used its own generator, at 250,000 events/s and without a warm-up, on a new venue with rules version 6. Both got the same seed in a round.

    qcx-lab bench --sealed --profile peak --seconds 8 --seed 97001 --report report.json    # to 97003

**None of the 30 runs had a violation or a failure**, and every event was certified in the end. A request was verified 2.0 to 2.1 times.

Latencies are in ms. A refused event counts as infinite, except in the parentheses and the longest wait, which count it at its receipt after the SDK's retries.
*CPU* is the four nodes' µs per event, and *SDK* the generator's. *Disk* is the growth of one operator's data in bytes per event, *written* is all of its writes, and *MiB* its peak memory. *Overtakes* are those beyond 2 ms.

## Sealed

| profile | round | version | p50 | p99 | longest wait | refused % | CPU | SDK | disk | written | MiB | overtakes | steal % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | 1 | old | 7.3 | 16.1 | 38.6 | 0 | 58.9 | 17.7 | 190.3 | 391.7 | 1472 | 0 | 0.1 |
| `peak` | 1 | new | 7.1 | 14.2 | 29.0 | 0 | 57.7 | 17.4 | 212.9 | 392.9 | 1458 | 0 | 0.1 |
| `peak` | 2 | old | 7.0 | 15.0 | 24.5 | 0 | 56.8 | 17.3 | 202.6 | 384.2 | 1458 | 0 | 0.1 |
| `peak` | 2 | new | 8.0 | 17.0 | 27.1 | 0 | 59.4 | 18.0 | 225.9 | 400.4 | 1459 | 10 | 0.1 |
| `peak` | 3 | old | 7.2 | 13.6 | 21.0 | 0 | 56.6 | 17.3 | 201.7 | 380.2 | 1460 | 0 | 0.1 |
| `peak` | 3 | new | 7.4 | 14.4 | 21.7 | 0 | 58.3 | 17.5 | 213.4 | 393.9 | 1459 | 0 | 0.1 |
| `retail` | 1 | old | 933.1 | ∞ (2354.9) | 5570.0 | **9.9** | 97.2 | 30.4 | 607.8 | 1123.8 | 2500 | 87 | 0.1 |
| `retail` | 1 | new | 150.6 | 363.3 | 553.3 | 0 | 90.3 | 27.9 | 516.0 | 1058.3 | 1866 | 210 | 0.0 |
| `retail` | 2 | old | 125.9 | 337.2 | 649.3 | 0 | 88.9 | 28.2 | 493.2 | 1020.3 | 1820 | 62 | 0.0 |
| `retail` | 2 | new | 211.5 | 591.6 | 835.7 | 0 | 90.0 | 28.3 | 524.4 | 1031.5 | 2024 | 61 | 0.4 |
| `retail` | 3 | old | 115.3 | 296.0 | 547.2 | 0 | 89.3 | 27.9 | 491.8 | 1013.5 | 1800 | 53 | 0.0 |
| `retail` | 3 | new | 150.9 | 407.5 | 646.0 | 0 | 89.4 | 28.2 | 539.2 | 1091.1 | 1953 | 9 | 0.0 |
| `crash` | 1 | old | 10.4 | 521.9 | 720.3 | 0 | 64.5 | 21.1 | 312.5 | 539.6 | 1754 | 58 | 0.1 |
| `crash` | 1 | new | 11.3 | 627.3 | 802.5 | 0 | 64.8 | 21.0 | 291.5 | 532.2 | 1652 | 0 | 0.1 |
| `crash` | 2 | old | 57.9 | 1180.5 (1061.6) | 1282.4 | **0.9** | 64.4 | 21.4 | 355.0 | 595.4 | 2216 | 82 | 0.1 |
| `crash` | 2 | new | 19.5 | ∞ (1026.2) | 1373.0 | **1.3** | 66.4 | 22.1 | 367.0 | 609.5 | 2104 | 1333 | 0.1 |
| `crash` | 3 | old | 11.8 | 825.5 | 1150.3 | 0 | 64.8 | 21.5 | 339.9 | 586.7 | 2108 | 0 | 0.1 |
| `crash` | 3 | new | 10.4 | 577.1 | 715.1 | 0 | 64.3 | 20.5 | 310.6 | 555.2 | 1875 | 118 | 0.0 |

The old version's third `crash` run had 913 `Overloaded` replies, but no event that counts as refused.

## Unsealed

| profile | round | version | p50 | p99 | longest wait | refused % | CPU | SDK | disk | written | MiB | overtakes | steal % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | 1 | old | 6.8 | 12.7 | 23.8 | 0 | 54.8 | 16.4 | 180.0 | 315.8 | 1454 | 0 | 0.1 |
| `peak` | 1 | new | 6.7 | 12.8 | 20.4 | 0 | 56.0 | 16.4 | 184.6 | 321.6 | 1452 | 0 | 0.1 |
| `peak` | 2 | old | 6.7 | 13.2 | 21.2 | 0 | 54.9 | 16.4 | 181.1 | 321.5 | 1458 | 0 | 0.1 |
| `peak` | 2 | new | 6.8 | 13.6 | 20.9 | 0 | 56.0 | 16.5 | 190.8 | 335.3 | 1432 | 0 | 0.1 |
| `peak` | 3 | old | 6.9 | 20.1 | 74.5 | 0 | 56.0 | 16.7 | 189.9 | 319.8 | 1434 | 0 | 0.1 |
| `peak` | 3 | new | 7.1 | 13.0 | 19.6 | 0 | 56.6 | 16.8 | 195.6 | 326.0 | 1438 | 0 | 0.2 |
| `retail` | 1 | old | 73.3 | 230.0 | 411.8 | 0 | 87.4 | 27.5 | 348.4 | 722.8 | 1762 | 0 | 0.1 |
| `retail` | 1 | new | 77.8 | 265.2 | 485.6 | 0 | 88.4 | 27.8 | 366.9 | 741.5 | 1744 | 32 | 0.0 |
| `retail` | 2 | old | 75.1 | 195.1 | 377.8 | 0 | 87.8 | 27.9 | 354.0 | 734.0 | 1756 | 0 | 0.0 |
| `retail` | 2 | new | 73.1 | 219.3 | 430.0 | 0 | 88.1 | 27.7 | 369.5 | 749.7 | 1750 | 1 | 0.0 |
| `retail` | 3 | old | 69.4 | 196.0 | 376.6 | 0 | 87.4 | 27.4 | 350.6 | 729.6 | 1733 | 0 | 0.0 |
| `retail` | 3 | new | 89.2 | 231.4 | 399.6 | 0 | 89.5 | 27.3 | 369.4 | 742.8 | 1746 | 109 | 0.1 |

## What the fixes cost

The changes were measured together, so no cost below is attributed to one of them.

- **`retail` is slower.** Unsealed, its p99 rose by 15, 12 and 18%. Sealed, it rose by 75 and 38% in the two rounds that the old version carried. The old version refused 9.9% in the other, and the new one refused nothing. Three rounds cannot show that it overloads less often.
- **Unsealed `retail` has overtakes**: 32, 1 and 109, where the old version had none. The new `crash` run with refusals had 1,333 against 82. The cause was not investigated.
- **The disk grows 5 to 6% faster** for `peak` and `retail`, by the medians.
- The median CPU time rose by 2 to 3% for `peak`, and by about 1% or less for the others.
- The latency of `peak` and `crash` shows no difference beyond the variation between runs. Both versions refused events in `crash` with seed 97002, the new one more.

## What the default costs

These are the medians of the new version.

| sealed over unsealed | p50 | p99 | CPU | disk |
| --- | --- | --- | --- | --- |
| `peak` | 1.09 | 1.11 | 1.04 | 1.12 |
| `retail` | 1.94 | 1.76 | 1.02 | 1.42 |

Sealed `retail` uses 118 of the machine's 128 µs per event. [The earlier time budget](time-budget-of-the-worst-traffic.md#what-stands-in-the-way) says what stands in the way.

## Not run

- Unsealed `crash`, the other profiles, faults and separate machines
- A machine with AVX-512
- A run longer than 8 s. An earlier unsealed `peak` run of 60 s on another machine stored only 124 bytes per event, so the disk figures here do not give a day's growth.
