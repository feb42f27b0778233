# A backup kept a node from starting

Found by a model-run test of the operator's tools. The node exited because its directory was locked.

**Cause.** The backup of a stopped node held the lock during all uploads.

**Fix.** It holds the lock only while it reads the logs into memory, and a node waits up to 5 s for the lock. So a command that
meets a running node fails 5 s later than before.

**Test.** `qcx`, `cli`: `node_starts_while_a_backup_waits_for_its_location`.
