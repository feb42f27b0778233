# A key that was revoked in one shard blocked the others

Found by a model-run test of the fix of [K1](k1-id-executes-in-two-shards.md). After an upgrade, every order got `unknown`.

**Cause.** The search for the home shard failed at any unreadable feed.

**Fix.** It takes that shard's registration time from the cache. If the cache lacks it and no tag names the home shard, the error asks for the `read` scope. IDs that a gateway of 0.2.0 used in that shard after the revocation are not known.

**Test.** `order_ids.test.js` covers the tag. The cached time was checked only with the programs of 0.2.0.
