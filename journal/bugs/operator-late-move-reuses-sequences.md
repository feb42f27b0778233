# Withdrawal IDs were reused after a late shard move

Found by a model-run test of the operator's tools. A prepared dedicated group took part in four recoveries before its shard moved. A fifth lost the move, and
two withdrawals got the IDs of lost ones.

**Cause.** The dedicated group executed its old anchors on a state that already included them, so its sequence numbers reached those of a later epoch.

**Fix.** From rules version 4, a shard ignores the anchor of an epoch whose numbers it has already skipped.

**Cost.** None. Earlier rules keep their behavior, so that their history replays.

**Test.** `anchors_that_a_dedicated_group_repeats_skip_no_sequence_number`.
