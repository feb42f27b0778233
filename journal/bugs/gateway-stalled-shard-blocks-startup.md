# A stalled shard blocked a starting gateway

Found by a model-run test of the gateway. Orders for a healthy shard got `unknown` for as long as another shard's feed was half read.

**Cause.** All requests waited for all feeds, which was the only guard against reusing an ID across shards.

**Fix.** A request waits only for its own shard and the [home shard](k1-id-executes-in-two-shards.md). A stalled home shard still blocks new IDs.

**Test.** `order_ids.test.js`.
