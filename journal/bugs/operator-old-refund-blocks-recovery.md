Superseded by [anchor votes](../anchor-votes.md), which removed the count of stopped disks and the refund check.

# `approve` refused intact disks because of a completed refund

Found by a model-run test of [the check of later refunds](operator-uncommitted-tip-reuses-sequences.md), which caused it. A dedicated group without an event had an uncommitted block, and its shard an old refund.

**Cause.** The check took a shard's sequence number only from checkpoints and stored events. It was 0 in a new dedicated group, and lacked the step of an earlier anchor in an idle shard.

**Fix.** It also takes the number from the final state, and from each stored anchor. Both are lower bounds, so no later refund passes. A dedicated group whose shard has not moved is left to the check of its source group.

**Remains.** If the shard has moved, a node without the final state still refuses, because it cannot know the number. The restore that the error names resolves that.

**Test.** `qcx`, `cli`: `earlier_refund_does_not_block_the_recovery_of_a_dedicated_group_before_its_move`, `earlier_refund_does_not_block_the_recovery_of_a_moved_shard_without_an_event`,
`refund_does_not_survive_beside_an_uncommitted_block_of_its_source`.
