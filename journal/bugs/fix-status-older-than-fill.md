# A status had a lower CumQty than the fill before it

Found by a model-run test of the FIX interface. It needed a client with missed reports in two shards, and an order that
kept filling.

**Cause.** The status was built early and held until every shard had caught up. Later reports of its own shard overtook
it meanwhile.

**Fix.** A reply that describes an order waits only for that order's shard, so it follows exactly the updates that it
reflects.

**Test.** "a status is no older than the reports before it" in `fix_status.test.js`.
