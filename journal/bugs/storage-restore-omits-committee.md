# An audit after a restore reported a violation in honest history

Found by a model-run test of backups. The backup preceded a key rotation, and the archive had later batches.

**Cause.** The restore added those batches, but only the backup's `.committee` files, from which an audit and an export learn the epochs.

**Fix.** A restore stores the changes of `committee.toml`, as a node's start does.

**Cost.** None.

**Test.** `qcx`, `cli`: `audit_passes_after_a_restore_with_archived_batches_of_a_later_epoch`.
