# A backup replaced its saved log with a damaged one

Found by a model-run test of the operator's tools. The recovery from that backup failed on a corrupt log.

**Cause.** Any non-empty log was copied.

**Fix.** A corrupt log fails the backup. If the node has no log with a vote, the previous one is kept. See [the
design](../verified-backups.md).

**Test.** `qcx`, `cli`: `damaged_log_does_not_replace_the_saved_one`.
