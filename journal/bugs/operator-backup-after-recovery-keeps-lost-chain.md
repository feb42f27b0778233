# A backup after a recovery restored the abandoned chain

Found by a model-run test of the operator's tools. A second recovery brought back an unbacked credit, and 100 order IDs executed
again.

**Cause.** The location was a union of all files ever saved, and the abandoned chain had the higher ones.

**Fix.** A restore reads only the newest manifest, and cuts one that precedes a recovery. See [the
design](../verified-backups.md).

**Test.** `qcx-archive`: `restore_omits_the_chain_that_a_recovery_has_abandoned`. `qcx`, `cli`:
`abandoned_chain_returns_from_no_archive_backup_or_index`.
