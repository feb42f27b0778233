# Performance of 0.2.0 and 0.3.0

Four nodes and the load generator shared one 32-vCPU Zen 5 with AVX-512, unless stated. Each run is `qcx-lab bench` with the options shown, and most lasted 4 to 15 s. No run had a wrong answer.
Latencies are in ms, *CPU* is the four nodes' µs per event, and *steal* is the share of CPU time that the host withheld.

## 0.3.0 against 0.2.0

`--profile peak` sends 250,000 events/s, with 7 to 8 events per signature, from 64 clients that share verified headers.
The two versions alternated, each with its own SDK and generator, and each cell lists its runs in order.

| `peak --seconds 10 --seed 1` | p50 | p99 | CPU | steal % |
| --- | --- | --- | --- | --- |
| 0.2.0 | 7.6, 7.5, 7.8 | 16.2, 14.4, 15.1 | 55, 55, 55 | 0.2, 0.1, 0.5 |
| 0.3.0 | 9.5, 9.9, 9.5 | 16.0, 15.8, 15.8 | 50, 51, 50 | 0.1, 0.4, 0.1 |

All figures below are those of 0.2.0.

## 0.2.0 against 0.1.0

| case | version | p50 | p99 | CPU | steal % |
| --- | --- | --- | --- | --- | --- |
| `peak`, 60 s | 0.1.0 | 9.3 | 21.3 | 58 | 3.4 |
| | 0.2.0 | 8.6 | 17.4 | 49 | 3.4 |
| `peak` | 0.1.0 | 10.3, 8.1, 7.4 | 23.8, 16.9, 14.8 | 58, 60, 61 | 4.6, 1.9, 0.8 |
| | 0.2.0 | 7.8, 6.8, 7.0 | 16.4, 12.9, 14.5 | 50, 51, 51 | 3.0, 1.0, 1.1 |
| `peak --fault equivocate` | 0.1.0 | 8.0, 7.4, 7.5 | 20.3, 15.3, 16.4 | 62, 60, 61 | 1.2, 0.8, 0.6 |
| | 0.2.0 | 7.4, 6.4, 6.4 | 15.2, 12.0, 12.7 | 50, 49, 47 | 1.5, 0.5, 0.5 |
| `peak`, AVX2 | 0.1.0 | 7.8, 9.2, 7.3 | 19.2, 22.3, 16.6 | 64, 62, 62 | 0.2, 2.0, 0.1 |
| | 0.2.0 | 9.4, 7.6, 7.4 | 19.6, 15.2, 17.1 | 56, 56, 55 | 3.1, 0.1, 0.1 |
| `crash`, AVX2 | 0.1.0 | 277, 272, 84 | 7.1, 5.0, 2.7% refused | 86, 83, 82 | 0.3, 0.4, 0 |
| | 0.2.0 | 272, 44, 26 | 2.8, 3.4, 5.3% refused | 69, 68, 67 | 4.7, 0.1, 0 |

**`peak` misses both of its targets:** a p99 of 10 ms, and 0.65 times the CPU of 0.1.0. Its CPU ratio is 0.85. The CPU figures of 0.1.0
include the second before the first send, which matters only in the short runs. **Without AVX-512, `crash` is still partly refused**,
although its longest wait fell from 10–13 s to 2–5 s.

At peak, a client receives 199 bytes per event (0.1.0: 833). An operator uses 1.3 to 1.4 GiB of memory, and about 140 bytes of disk per event.

## Other loads

One run each, unless several are listed. Nothing was refused, no operator used over 1.6 GiB, and steal was below 2%.

| options | p50 | p99 | max | CPU | target p99 | result |
| --- | --- | --- | --- | --- | --- | --- |
| `--profile crash` | 9.4 | 249 | 451 | 56 | 50 | missed |
| `--profile retail` | 40 | 132 | 294 | 78 | 50 | missed |
| `--profile listing` | 15 | 90 | 168 | 68 | 50 | missed |
| `--profile timers` | 14, 14, 13 | 42, 44, 43 | 62 | 55 | 50 | **met** |
| `--profile bursts` | 11 | 26 | 83 | 53 | 50 | **met** |
| `--profile single-signature` | 17 | 48 | 73 | 67 | 50 | **met** |
| `--profile hot-shard` (500,000 events/s) | 8.3 | 25 | 30 | 27 | 50 | **met** |
| `--profile capacity --rate 600000` | 16 | 37 | 60 | 30 | | |
| `--profile capacity` (1,000,000 events/s) | 79 | 218 | 280 | 20 | 50 | missed |
| `--profile peak --groups 8` | 11 | 34 | 51 | 69 | 25 | missed |
| `--profile peak --groups 64` | 34 | 76 | 124 | 83 | 100 | **met** |
| `--profile peak --clients 4096` | 7.5 | 23 | 37 | 55 | 20 | missed |
| `--profile peak --rtt-ms 2` | 16 | 33 | 54 | 47 | 20 | missed |
| `--profile peak --rtt-ms 30 --loss-percent 0.1` | 124 | 155 | 195 | 39 | 160 | **met** |

Runs of nearly the same code reached 172 on `retail` and 204 on `listing`. In `crash`, the generator's eight threads lag by up to
about 100 ms, which counts as latency but also smooths the surge. With `--threads 16 --send-interval-us 2000`, the nodes refused 1 to 7%.

With `--profile overload --threads 24 --seconds 6`, goodput is 987,000 of 2,000,000 events/s, in 1.7 GiB. 96.6% of cancels have
a receipt within 1 s, and recovery takes 11.5 s.

## One faulty operator

`--profile peak --seconds 6 --fault NAME`, one run each. Every event was certified, within twice the healthy p99.

| | `kill` | `pause` | `slow-leader` | `forge` |
| --- | --- | --- | --- | --- |
| p99 | 16 | 13 | 15 | 20 |
| max | 24 | 19 | 20 | 34 |
| steal % | 2.3 | 0.8 | 2.0 | 2.7 |

On `crash`, the p99 is 183 with `kill`.

## Bottlenecks

- **`peak`** leaves almost half of the machine idle, but its bursts do not. No function dominates: the time goes to cache misses in
  execution and to the kernel's socket code. Larger batches amortize both, so an event costs 50 µs at peak and 20 µs at four times the rate.
- **`crash`, `listing` and `retail`** have one to three events per signature. Their bursts saturate all 32 vCPUs, of which the
  generator needs a quarter. A checkpoint during such a burst about doubles the p99.

`--report` gives each stage's latency as `stage_latencies`. The other faults, old IDs and a shard move were
[last timed with an earlier build](ordering-under-load.md#earlier-figures), and commands such as `qcx backup`
[with 0.1.0](performance-of-0.1.0.md#other-operations).
