[Review of message costs](message-cost-review.md) supersedes the per-account bound on scans.

# Work metering and isolation

## Problem

Load was counted in events, but one event or read could cost without bound. A review measured these
delays for other accounts: 22 s from 10,000 `fok` orders against 30,000 own orders, 61 s from reads with
a cursor at the end of a 500,000-order level, and 7 s from one mass cancel with 1,000 subscribers.

The figures below are counts or estimates. Nothing here was timed, and the meter's weights are
estimates at 50 ns per unit.

## Scans

Fills, cancellations and expiries consume orders, so earlier events have paid for them. Only a scan that
ends in a rejection can be repeated without bound.

| option | result |
| --- | --- |
| Constant-time checks: the side's total, and escrow at the best price | Chosen. An oversized `fok` costs 16 units instead of one per level. A limit price or own orders evade both checks. |
| Cumulative depth per price and account | Not built. It is exact, but adds a tree update to every ordinary order. |
| Remember the last failed scan | Not built. One book change between two orders defeats it. |
| A limit per order | It must allow sweeps of 20,000 orders, so 10,000 admitted orders still cost 200 million units. |
| A budget per batch | The first plan. Small batches renew it, and results would depend on batch boundaries. |
| A budget that consensus time refills | Few events could then hold hours of scans between two checkpoints. |
| A budget that the shard's events refill | Chosen. The 10,000 orders cost under 2 million units instead of 300 million. |

Ordering selects checkpoint heights before execution, so the schedule cannot use the meter without a
feedback path. With the chosen budget, one account adds at most 1,048,576 units plus 64 per event to a
replay: 7.4 million units for 100,000 events. The bound is per account, so colluding accounts multiply it.
Admission also limits an account's rejected scans to 500,000 units per second.

The default of 1,000,000 open orders leaves room for the largest account of a book with 2,000,000
orders. From the review's 1 GiB for 5,000,000 orders, that is about 200 MiB per account and shard.

## Reads

A full index by sequence number would add a cache miss to every placement and removal. A random sample
of one order in 256 adds one hash instead, and a seek then reads 256 orders on average.

Round-robin service would put a small read behind one large read of every other connection. Weighted
fair queueing answers it first. A full queue displaces a read of its largest holder, so it excludes nobody.

## Fan-out

Sharing one encoding removes the copies, but TLS still encrypts per subscriber, and filling 1,000 socket
buffers in one pass would stall the thread as before. Shared frames and backlogs are therefore written
round-robin, 2 MiB per iteration. Updates below 4 KiB are still copied into each connection's message,
because a second frame would repeat the header and its signature. The memory bound is checked whenever a
buffer grows; checking every 250 ms let a node reach 4.9 GiB with a bound of 1 GiB.

## Rate limiters

`TokenBucket` serves admission, calls, bulk transfers and the gateway. The relay quota, the log quota, the
retry budget and the scan budget are refilled by events rather than only by time, and remain separate.
