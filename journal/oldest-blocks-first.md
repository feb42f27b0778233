# Executing the oldest blocks first

## Problem

Under overload, blocks kept committing while execution published almost nothing for seconds, and then several times its capacity. [An earlier entry](time-limit-of-a-backlog.md#real-processes) left that untraced.

A header needs every shard. A shard with small batches advances one block per job, and one with large batches takes up to 32,768 events of later blocks in each, at a higher priority if it is hot.
So with more work than threads, the busy shards executed whatever arrived, and the others, for which the header waited, got what was left.

The controller then saw a tenth of the true drain rate. It also exempts the requests of shards that are ahead, which were those of the heavy senders.

## Design

No shard executes more than 16,384 of the group's events ahead of the slowest cold shard, or of the header if that is later. A hot shard holds back no other: it can use only two threads, so the others would idle in a price shock.
No result depends on the order of jobs, so this is not part of the rules. The slowest shard can always execute its next block.

| option | result |
| --- | --- |
| Bound the lead over the header | Rejected by analysis. Behind one overloaded hot shard, all would seem delayed, and their requests would be shed too. |
| A lowest priority for later blocks | Rejected by analysis. Jobs are not preempted, so they would still take both workers of a small node, and a queued job holds its shard's engine. |

## Measured

Thousands of events that one node published in each second, with two cores per node and one build with a switch. The method is that of [the time limit](time-limit-of-a-backlog.md#the-second-design), which also has the runs with all 32 cores.

| | seconds 4 to 12 |
| --- | --- |
| `retail` at 140,000/s, unbounded | 73, 68, 6, 9, 8, 179, 22, 12, 6 |
| bounded | 52, 64, 53, 70, 84, 136, 127, 109, 138 |
| Sealed `crash` at 300,000/s, unbounded | 153, 90, 105, 97, 373, 0, 637, 19, 171 |
| bounded | 85, 25, 31, 54, 87, 81, 179, 210, 225 |

In the last row, the first six seconds are an overload of ordering, with a pool of up to 158,000 requests and at most one unexecuted block.

**The pauses are gone, but no shorter wait is shown.** In six pairs of runs, the bound had fewer late orders in five, mostly by less than two runs of one build differ. It had the lower goodput in all three pairs of `crash`, by 3 to 29%.

**Test.** `hot_shard_waits_for_a_slow_cold_one_and_a_cold_shard_for_no_hot_one`.
