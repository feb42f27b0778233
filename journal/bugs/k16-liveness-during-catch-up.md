# Orders miss 2 s while the quorum needs a replica that restarts or lags

**Found** by fault runs at peak load. **It is not fixed**, and no fix exists for every state size and lag.

A receipt needs three replicas that have executed the order, and so hold the state before it. If only two do, the order waits until a third has read that state from its disk or from a link. That time grows with the state, and 2 s does not.

| case | measurement |
| --- | --- |
| All four lose power at peak | The third node [serves after 1.4, 1.9 and 2.3 s](../restart-time.md#restart-times-up-to-030), before any order is sent. |
| One fails while another lags | The catch-up takes [0.5 to 1 times the lag](../scaling-of-0.2.0.md#power-loss-at-one-operator). |
| A shard moves | The new group must first receive and load the [final state](../shard-move.md). |

[Earlier attempts](../restart-time.md) cut the restart from 16.5 s, and found that more frequent checkpoints still missed the bound.
Slowing the group to its slowest replica would prevent the lag, but would let one faulty operator slow every order.

We also ran the test's lag of 6 s (12,000 orders, links of 300 kB/s) with more frequent checkpoints:

| `checkpoint_interval` | longest wait, s |
| --- | --- |
| none | 9.4 |
| 100,000, the default | 7.4 |
| 4,000 | 0.96 |
| 1,000 | 1.02 |

So a small venue on slow links can meet the bound with a low interval. That is no default: the test's state is tiny, and at peak the same interval asks for 60 checkpoints of 2,000,000 orders per second.

We also let a voting replica fetch blocks without the requests that its pool holds:

| lag, s | longest wait, s | without those requests |
| --- | --- | --- |
| 1 | 1.15 | 1.15 |
| 2 | 2.89 | 2.89 |
| 3 | 3.39 | 3.39 |
| 6 | 8.94 | 8.37 |

It was dropped, because the blocks alone exceed the bound. Three log entries of 48 bytes for each of 12,000 orders are 1.7 MB, which the two live peers' links carry in 2.9 s.

**Cost.** None, because nothing was kept.

**Test.** `orders_wait_for_about_the_lag_of_a_replica_that_the_quorum_needs`. The simulator charges no time for computation, and without a checkpoint the links' rate alone exceeds the bound after a lag of 6 s. A lag of 1 s meets it.
