# One damaged old batch prevented a recovery from the only intact disk

Found by a model-run test of the operator's tools. `approve` asked for a backup of that disk. The backup asked for a repair by running peers, which had lost their disks. The operators would have had to give up every later batch.

**Cause.** A backup accepted a gap below its checkpoint only after three running peers had answered that they lack it too.

**Fix.** `join` leaves `recovery.joined` in each group's directory, until the node's next start. With it, a backup accepts every gap below its checkpoint, with a warning, and ends a damaged open segment where the plan's tip does.
It still keeps the previous backup's segments for those heights, and still fails if it would end earlier than that backup.

**Rejected.** Accepting the gaps of every stopped node: an ordinary offline backup would then succeed with damage that a restart repairs.

**Cost.** None.

**Test.** `qcx`, `cli`: `only_surviving_disk_is_copied_despite_an_old_damaged_batch`. `qcx-archive`, `archive`: `backup_during_a_recovery_ends_before_a_torn_record`.
