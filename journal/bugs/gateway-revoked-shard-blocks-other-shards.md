# A key that is revoked in one shard hides that shard's old IDs

Found by a model-run test of the fix of [K1](k1-id-executes-in-two-shards.md). After an upgrade, every order got `unknown`, because the search for the home shard failed at an unreadable feed.

**Failed attempt.** The first fix took that shard's registration time from the cache. But a gateway of 0.2.0 makes no claims, so the IDs that it had used there after the
revocation were unknown, and could execute again in another shard. Only that shard's feed has them, so no fix is both safe and available.

**Fix.** A tag in the home shard says that it has all IDs, and a gateway that finds one needs no other feed. Without one, a request with an ID gets `unknown`, and the error asks for the `read` scope.

**Cost.** After an upgrade from 0.2.0, the key needs the `read` scope in every shard of the account until the gateway has started once.

**Tests.** In `order_ids.test.js`: "a key that is limited to one shard does not change the home shard", and "a revoked shard may have IDs without claims, unless a tag rules that out",
which failed with the first fix. It builds a cache without a home shard, and does not run 0.2.0 itself.
