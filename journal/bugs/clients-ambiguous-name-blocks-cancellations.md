Superseded by [name shards](../pair-name-shards.md).

# A name in two shards blocks cancellations (fixed for `qcx cancel`, otherwise open)

**Found** by a model-run review of [the refusal of such a name](venue-pair-listed-in-two-shards.md), and reproduced. An order was open when a second shard listed its pair's name. `qcx cancel` then refused the name.

**Cause.** A cancellation names its pair, and clients refuse the name for every call.

**Fix.** `qcx cancel` reads the target's status in each shard that lists the name, and cancels if exactly one has used that ID.

**Rejected.** Selecting the shard in which the order is open: IDs are per shard, so after a fill or on a repetition that would cancel the other shard's order.

**Open.** `qcx cancel-all` has no target that selects a shard. The SDK's `find_pair` and Python resolve a name before they know the action, and Python's call order needs the shard before any read of an order.
No change was tried for those. Their refusal is clear and changes nothing. `qcx dead-man-switch arm 1ms --shard N` cancels the account's orders in that shard, and `qcx admin delist --shard N` those of all accounts in the pair.
A model-run test of the fix found that `qcx cancel` also fails if the account is not registered in the other shard, whose refusal of the read is not a proof. No change was tried for that either.

**Cost.** For such a name, `qcx cancel` needs every shard's answer and a key that may read.

**Test.** `cancellation_by_a_name_in_two_shards_needs_an_id_that_only_one_has_used`, and `known_issue_name_in_two_shards_blocks_cancellations` and `known_issue_name_in_a_shard_without_the_account_blocks_its_cancellation` for the rest.
