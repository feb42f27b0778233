# Longer rounds under a high request rate

## Problem

A round has a fixed cost of about 12 ms of CPU time on four nodes with 64 clients: consensus messages, two syncs, small jobs and a socket write per client.
Rounds of 1.8 ms therefore take 7 cores. `retail` hid that cost, because it saturated the machine and its rounds grew by themselves.
Every saving per request then turns into more rounds, and the machine stays saturated.

## Design

A busy group averages its admitted requests over about 200 ms. Its rounds are twice as long from 90,000 requests/s on, and three times from 180,000.
`peak` has about 40,000, and a burst of 50 ms at four times that rate changes nothing. A longer round also enlarges the [verification batches](verification-batches.md).

The lengths are multiples of the shortest, so replicas that measure different rates still share round boundaries, and a peer's segment starts a round as before.

| option | result |
| --- | --- |
| Follow the machine's CPU use | Not built. It is the real cause, but the replicas would disagree for long periods, and a stage would depend on its host. `max_pacing_load_factor = 1` serves nodes that have idle cores. |
| Follow the event rate | Not built. A market maker's events share signatures and cost little. |
| Delay only verification, until a batch is full | Not built. It adds the same wait, and saves none of the fixed costs. |

## Measurements

`qcx-lab bench --profile retail --rate 110000 --resting-orders 500000 --seconds 5` on a quiet 32-vCPU Zen 3 without AVX-512, one build, three alternating runs:

| `max_pacing_load_factor` | blocks/s | µs per event, all threads | ordering | p50 in ms | p99 in ms |
| --- | --- | --- | --- | --- | --- |
| 1 | 350 to 420 | 157 to 159 | 21.0 to 21.7 | 12.7 to 14.5 | 26 to 32 |
| 3, the default, which is 2 at this rate | 270 to 285 | 150 to 154 | 17.9 to 18.5 | 13.5 to 15.7 | 27 to 28 |

So it saved 6 µs per event at an equal p99. That is less than we had computed, for two reasons. This machine's rounds already took 2.5 ms instead of 1.8, and AVX2 gains little from larger batches.
**The factor of 3, and any factor with AVX-512, have not been timed on a quiet machine.**

The first version lost at 150,000 events/s, which saturated that machine: 137 to 142 µs per event against 132 to 136 with a factor of 1. The workers had the whole difference.
Larger blocks made [repeated verification](verification-batches.md#processors-without-avx-512) more likely, which is now fixed.
