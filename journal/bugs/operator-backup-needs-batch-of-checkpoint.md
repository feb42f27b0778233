# A recovery's backup needs the batch of its checkpoint (superseded by [the salvage](../salvage.md))

Found by a model-run test of [the backup during a recovery](operator-recovery-remedy-needs-refused-backup.md). The only current disk had checkpoint 40 and all later batches, but not batch 40.
`approve` asked for its backup, and `backup` refused. A node that is killed between a checkpoint's download and its backfill has such a disk.

**Cause.** `check_completeness` accepts only a gap that ends below the checkpoint's height, although `join` replays from the next one.

**Not fixed, and no fix was attempted.** Nobody has checked whether a restore and a start need that batch.

**Test.** `qcx-archive`, `archive`: `known_issue_backup_during_a_recovery_needs_the_batch_of_its_checkpoint`.
