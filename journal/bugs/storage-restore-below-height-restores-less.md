# `restore --below-height` succeeded with fewer batches

Found by a model-run test of the procedures. `approve` asked for height 25. The operators moved their intact directories away and restored
a backup that ended at height 11, which lost a confirmed deposit.

**Cause.** The option was only an upper limit.

**Fix.** The restore fails unless it reaches that height. Its error asks for a new backup, and names the height that this one reaches. `approve` asks for the backup too.

**Cost.** A node with only a shorter backup runs the restore twice.

**Test.** `qcx-archive`, `archive`: `restore_fails_if_the_backup_ends_below_its_height_limit`. `recovery_sequences` accepts this refusal only if
an audit after a restore without a limit lacks the named batch too.
