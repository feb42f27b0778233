Superseded by [order-ids-per-shard.md](../order-ids-per-shard.md).

# An event before the registration gave two gateways different home shards

**Found** by a model-run test of the gateway. A deposit in shard 0 was rejected before the account was registered anywhere. One gateway started after the registration in shard 1,
and another after that in shard 0. One withdrawal ID then executed in both shards.

**Cause.** The time of a feed's first update counted as that of the registration. A rejected deposit, a freeze or a returned transfer also starts a feed, which no key can read before the registration.

**Fix.** The cache stores the time of the first update that sets an owner key. For a feed that an earlier release began to cache, the first successful event is the registration
if the second is a change of funds or an order, or does not exist. Otherwise, or if those updates are pruned, the gateway finds it in the receipts.

**Failed attempt.** The first version always read the receipts for such a feed. In a model-run test of the upgrade from 0.2.0 with 2,000 accounts, orders then timed out for a minute.

**Cost.** A cache keeps a home shard that it has stored, and tags keep the one that they name. If such an account has no tag that names it, the caches of all its gateways must be deleted together.

**Tests.** `orders::home_shard::tests`, and "gateways agree on the home shard if an event precedes a registration" in `order_ids.test.js`.
