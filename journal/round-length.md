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

On a machine without AVX-512, `retail` at 150,000 events/s was still saturated, and its rounds took 13 to 18 ms with either setting. The factor could gain nothing there, and the
first version lost: 137 to 142 µs per event against 132 to 136 with `max_pacing_load_factor = 1`, in three runs each. The workers had the whole difference.
We attribute it to [repeated verification](verification-batches.md#processors-without-avx-512), which larger blocks made more likely.
