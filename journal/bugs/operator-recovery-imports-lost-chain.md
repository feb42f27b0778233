# A node imported the abandoned chain from its archive

Found by a model-run test of the operator's tools. After a recovery, executed orders were reported as never executed.

**Cause.** The plan ignored the archive, but the node listed it, and did not store new batches at heights that it seemed to have.

**Fix.** A restore adds the archived batches above the backup, so they survive. `apply` moves whatever is above the surviving
height out of the archive. See [the design](../verified-backups.md).

**Test.** `qcx`, `cli`: `abandoned_chain_returns_from_no_archive_backup_or_index`.
