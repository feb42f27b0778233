# `withdraw` in one shard reached all funds

**Found** by a review of grants. A trading grant moves funds between all shards, so with `withdraw` in one of them it could withdraw everything. The SDK refused that change, but the shard accepted it.

**Fix.** Under rules version 6, a shard that has a key's grant lets it withdraw only if that grant has `withdraw` or lacks `trade`. Rejecting the `set_key` instead would miss the keys that were widened earlier.

**Still open** in a shard that lacks the grant, because no entry has followed it or the owner has revoked it there. That shard sees a local key, and a credit whose proof names no signer. It gets the same events if the owner
moves the funds for a key that is only local, where the withdrawal must succeed. Naming the signer would change the released proof. The SDK and the command line make the entry first.

**Tests.** `withdraw_scope_of_a_trading_grant_in_one_shard_reaches_no_funds_of_another` and `known_issue_withdraw_scope_in_a_shard_that_lacks_the_grant_reaches_the_funds_of_another`.
