Superseded by [name shards](../pair-name-shards.md).

# A pair listed after genesis needs every group

**Found by** a model-run test of the clients. With another group down, its orders could not be cancelled.

**Cause.** The search for the name waited for all shards.

**Fix.** The search ends when one shard lists the name. Only "not listed" needs all answers.

**Cost.** If administrators bypass the command line and list one name in two shards, a client can use the first that answers.

**Test.** `pair_listed_after_genesis_needs_only_its_own_group` in `qcx/tests/sdk/listings.rs`, and its equivalent in
`clients/python/tests/test_listings.py`.
