# A recovery left a shard in two groups

A model-run test of the operator's tools found it. The source group was restored to before a move, and the intact dedicated nodes did not join.
Both groups then paid a withdrawal of the same deposit.

The plan checked only the groups that had joined. It now needs three operators for every group of `topology.toml`. The source group's
approvers also look for the move in their own chain, because a height alone can come from an abandoned one.

Cost: dedicated nodes must join even if their directories are empty.

Test: `disaster_recovery_never_leaves_a_shard_in_two_groups`.
