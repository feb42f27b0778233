# A recovery abandoned an archive that lacked its first batches

Found by a model-run test of [the fix for abandoned archives](storage-recovery-abandons-archive.md). The archives had been replaced once and reached height 499.
Every command succeeded, and the venue restarted from genesis.

**Cause.** A restore took only the archived batches that follow the backup without a gap, and `approve` looked only for the batch right after the surviving height.

**Fix.** A restore continues above a gap from a retained checkpoint. `approve` refuses if the archive has any current batch above the surviving height.
Batches above a gap that have no checkpoint cannot be replayed, so the operators must give them up with `--below-height`.

**Cost.** If that checkpoint is damaged, the restore fails and names the `--below-height` that omits it.

**Test.** `qcx-archive`, `archive`: `restore_continues_above_an_archive_gap_from_a_retained_checkpoint`. `qcx`, `cli`: `approval_refuses_to_abandon_archived_batches_above_a_gap`.
