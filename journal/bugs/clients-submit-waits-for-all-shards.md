# One unavailable shard stopped a whole submission

**Found** by a model-run test of the clients. Deposits of an asset that was listed after genesis were sent to no shard while one was down.

**Cause.** `qcx submit` first read all shards' listings, only to print names.

**Fix.** Each shard reads its own listings, and proceeds without them after a failure.

**Test.** `unavailable_shard_delays_no_deposit_of_a_listed_asset_in_another_shard`.
