# Damage in a backup went unnoticed

Found by a model-run test of the operator's tools. Backup and restore succeeded with a flipped bit in a saved segment.

**Cause.** Neither command read what the location held.

**Fix.** A backup reads every object and uploads a damaged one again. A restore verifies every file. See [the
design](../verified-backups.md).

**Cost.** Each backup reads all of its objects.

**Test.** `qcx-archive`: `damaged_object_fails_a_restore_and_is_repaired_by_the_next_backup`.
