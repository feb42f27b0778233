# After `join`, a backup silently ended at new damage

Found by a model-run test of [the backup of a joined disk](operator-recovery-remedy-needs-refused-backup.md), which caused it. One bit of the open segment flipped after `join`. The backup succeeded without a warning, with 37 of 242 batches.

**Cause.** The backup took any damage of an open segment for the torn write at which the node's tip ends.

**Fix.** `recovery.joined` holds the height of the last batch that `join` read. A backup fails if it lacks a batch between its checkpoint and that height.

**Cost.** None.

**Test.** `qcx-archive`, `archive`: `backup_during_a_recovery_ends_before_a_torn_record`, `backup_during_a_recovery_omits_the_records_behind_a_torn_one`.
