# After a restart, a stalled shard withheld a FIX session's reports of all shards

**Found** by a model-run test of FIX. The client's orders executed in a healthy shard, and it got no report until the stall ended.

**Cause.** The stalled shard's cached feed had an order without a client order ID. An [ID that was imported from 0.1.0](fix-standby-loses-imported-fill.md) can follow such an order,
so the session waited until this process had read that feed to its end.

**Fix.** A venue that began under rules version 2 or later has no imported IDs, and never waits. In an older one, the cache stores the index that an unfinished read of the feed must reach,
and the session waits only for that.

**Cost.** In a venue of 0.1.0, the session still waits if the shard stalls in the middle of such a read. A report without the ID would be lost for good.

**Tests.** "a shard that stalls during a restart withholds no FIX report of another" in `stalled_calls.test.js`,
and "cached reports reach their client during an outage of a venue of 0.1.0" in `upgrade.test.js`.
