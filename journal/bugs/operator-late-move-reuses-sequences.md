# Withdrawal IDs were reused after a late shard move

Found by a model-run test of the operator's tools. A prepared dedicated group took part in four recoveries before its shard moved. A fifth lost the move, and
two withdrawals got the IDs of lost ones.

**Cause.** The dedicated group executed its old anchors on a state that already included them, so its sequence numbers reached those of a later epoch.

**Fix.** From rules version 4, a shard ignores the anchor of an epoch whose numbers it has already skipped. The first fix required the same epoch's anchor, which
failed if the source group had lost those anchors in a later recovery. A later epoch's anchor now suffices.

**Cost.** None. Earlier rules keep their behavior, so that their history replays.

**Test.** `anchors_that_a_dedicated_group_repeats_skip_no_sequence_number`, `move_after_four_lost_recoveries_reuses_no_sequence_number`,
`known_issue_move_after_four_recoveries_reuses_sequence_numbers_under_rules_version_3`.
