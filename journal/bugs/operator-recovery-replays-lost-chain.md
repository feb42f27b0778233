# Nodes replayed the abandoned chain from their archives

Found by a model-run test of the operator's tools. A withdrawal that the plan had declared lost was executed.

**Cause.** The plan ignored the archive, but the replay read it.

**Fix.** A restore adds the archived batches above the backup, so they survive. `apply` moves whatever is above the surviving
height out of the archive. See [the design](../verified-backups.md).

**Test.** `qcx`, `cli`: `abandoned_chain_returns_from_no_archive_backup_or_index`.
