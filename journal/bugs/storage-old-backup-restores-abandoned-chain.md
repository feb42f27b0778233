# A backup of 0.2.0 restored an abandoned chain despite the recovery's record

Found by a model-run test of [the fix for unrecorded recoveries](storage-recovery-without-record.md), which caused it. A dropped credit returned.

**Cause.** A backup without a manifest took its epoch from its `.committee` file. After a recovery, 0.2.0 adds that file, but keeps a larger, abandoned open segment.

**Fix.** Its newest batch gives the epoch, so the record truncates it. If it has batches of both chains, the restore refuses it, because a truncation would drop current ones.

**Cost.** After a recovery, such a restore reads each segment's last record, and each open segment, once more.

**Test.** `qcx`, `cli`: `later_committee_file_restores_no_abandoned_batch_of_a_backup_without_a_manifest`.
