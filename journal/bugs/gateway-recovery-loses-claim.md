Superseded by [order-ids-per-shard.md](../order-ids-per-shard.md).

# An ID executed twice after a disaster recovery lost its claim

Found by a model-run test of recoveries. The home shard went back to a backup, and an order survived in another group without its [claim](k1-id-executes-in-two-shards.md).
While that group was down, a gateway with an empty disk executed a different order with the same ID.

**Cause.** A tag from before the recovery said that the home shard had all IDs, so the gateway did not wait for the other feeds.

**Fix.** The gateway reads each shard's sequence number once, and ignores that statement in a shard that has had a recovery.

**Cost.** On a recovered venue, a gateway with an empty disk needs an answer from every shard, and the `read` scope in all of the account's shards, before its first ID.

**Test.** "an ID stays used when a disaster recovery loses its claim" in `order_ids.test.js`.
