# Withdrawal IDs were reused after a late shard move

Found by a model-run test of the operator's tools. A prepared dedicated group took part in four recoveries before its shard moved. A fifth lost the move, and
two withdrawals got the IDs of lost ones.

**Cause.** The dedicated group executed its old anchors on a state that already included them, so its sequence numbers reached those of a later epoch.

**Fix.** From rules version 4, a shard ignores the anchor of an epoch whose numbers it has already skipped. The first fix required the same epoch's anchor, which
failed if the source group had lost those anchors in a later recovery. A later epoch's anchor now suffices.

Earlier rules must keep their behavior, so that their history replays. Each repeated anchor adds one step, so a shard has used at most the numbers of the last recovery's epoch plus
the number of recoveries. If the genesis is older than version 4, `approve` refuses a plan whose epoch is not above that bound.
Abandoning the plan completes its key rotation, which raises the epoch by three or four. At first, only a venue with a dedicated group made the check.
A model-run test bypassed it by removing the lost nodes from the topology.

**Cost.** Such a venue abandons one plan per three or four earlier recoveries, even after it has activated version 4.

**Test.** `anchors_that_a_dedicated_group_repeats_skip_no_sequence_number`, `move_after_four_lost_recoveries_reuses_no_sequence_number`, and on real nodes
`recovery_that_loses_a_late_move_reuses_no_sequence_number`.
