Superseded by [order-ids-per-shard.md](../order-ids-per-shard.md).

# Two gateways chose different home shards

Found by a model-run review of the fix of [K1](k1-id-executes-in-two-shards.md). With the clocks of shard 0 set back by 6 s, one ID executed in two shards.

**Cause.** The gateway waited for the end of the registration window on the clock of the shard that had the account. A shard with a slower clock then
registered the account later, but with an earlier time.

**Fix.** The gateway waits until every shard without the account has passed the last time at which a registration would change the choice. It then reads
the registrations again, and starts over if there is a new one.

**Cost.** A new account's first ID waits for the largest lag between the shards' clocks. The accounts share one further read per shard.

**Test.** "gateways agree on the home shard if a shard's clock lags" in `order_ids.test.js`, which got two executions before.
