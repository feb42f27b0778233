Superseded by [order-ids-per-shard.md](../order-ids-per-shard.md).

# The home shard depended on the gateway's key

Found by a model-run test of the fix of [K1](k1-id-executes-in-two-shards.md). A gateway whose key could not read the real home shard chose another one, and IDs executed twice, also after the key was added.

**Cause.** An unreadable shard counted as one without the account.

**Fix.** The gateway [reads the registrations](gateway-revoked-key-denies-orders.md). It chooses a home shard only from the times of all of them, or from a tag.

**Cost.** An account's first request with an ID needs an answer from every shard.

**Test.** `order_ids.test.js`.
