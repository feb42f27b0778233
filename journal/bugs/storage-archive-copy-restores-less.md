# A restore from a copy of an archive ended at the height of an earlier recovery

Found by a model-run test of the restore fixes. The copy reached height 270, and the restore succeeded with 30 batches.

**Cause.** A restore read the epochs of the batches only if the `.committee` file was as new as a recovery. An archive has no such file, so its chain counted as abandoned.

**Fix.** After any recovery, the batches identify the chain of every source without a manifest.

**Cost.** Such a restore reads each segment's last record once more. It refuses an archive in which 0.2.0 mixed two chains, as it does a backup.

**Test.** `qcx`, `cli`: `restore_without_a_committee_file_keeps_the_batches_after_a_recovery`.
