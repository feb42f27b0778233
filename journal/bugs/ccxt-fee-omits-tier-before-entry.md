# CCXT's fetch_trading_fee omitted the tier before the first order in a shard

Found by a model-run test of the clients. It reported 0.002, and the fill paid 0.0005.

**Cause.** `GET /account` omits a shard that the account has not entered, and the class took that for no tier.

**Fix.** It then uses the tier on which the account's other shards agree, because one proposal covers every shard by default.
The first plan was to let the gateway return the tier, but the shard has no key of the account yet, and refuses the query.

**Cost.** That read needs all shards. A tier that was set for single shards can still be misreported until the account's first order there.

**Test.** `test_trading_fee_has_the_tier_before_the_first_order_in_a_shard`.
