# A backup restores an abandoned chain if its recovery has no record (open)

Found by a model-run review of the backup fixes. Without `recoveries.toml`, a restore or an archive import accepts the batches that a
disaster recovery has abandoned. 0.2.0 did not write that file, and an operator can lose it or fail to copy it.

**Cause.** Only that file has the surviving height. In `committee.toml`, a recovery consists of ordinary key changes.

**Why it is open.** The same local files result from key rotations without a recovery, so an offline command cannot decide.
Refusing every backup from before such changes would refuse valid last copies. A fix needs a restored replica to compare its last header
with its peers' before it replays, and to truncate its history and archive otherwise. That change of the start was not attempted.

**Test.** `qcx`, `cli`: `known_issue_recovery_without_a_record_does_not_truncate_a_backup`.
