# A history page ends at a time that all shards have passed

**Problem.** A model-run test polled `/fills` from the newest time that it had received, and missed fills for good. Each shard was read at its own moment, and the
feeds kept running. A page could thus show a row of one shard and lack an earlier row of another. All five lists had the fault.

| option | result |
| --- | --- |
| End the page at the lowest read time | Consistent, but it hides a fill whose receipt the client already has if another group's time is slightly behind. |
| Always read again until all shards pass the highest read time | Correct, but doubles the cost of nearly every page. |
| A cursor with one feed index per shard | Exact, but `start_time` would still be wrong for the programs that use it. |
| **End the page after its newest row, and read again only the shards that have not passed it** | Correct. The second read is needed only for a row that is as recent as the first reads. |

**Why a read's time is a bound.** A trade has the time of its match, and its header can be 1 s later. So a header's time says nothing about the shard's next update.
A read, however, waits while its shard lags, and its answer then covers every block up to its time. A shard without the account needs the bound too, because a
registration and a deposit can follow.

The end is rounded up to the next microsecond, the precision of the times shown. It never exceeds the highest read time, so a page for one pair does not wait for the
clock of another group.

**Test.** Two proxies hold the reads and the feeds of two shards in the order of the race. It failed for all three lists that it covers, and needs no repetition.
The conformance suite's REST client polls in the same way through all faults.

The account channel has a cursor for each shard, and open orders are paged by ID, so neither needs a cut. Balances are current in each shard, but are not one snapshot.
