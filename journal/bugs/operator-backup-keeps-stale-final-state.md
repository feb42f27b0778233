# A backup kept the final state of an abandoned move

Found by a model-run test of the operator's tools. After a second move and a restore, executed orders were reported as never
executed.

**Cause.** The `.state` file had the same name and size as the saved one.

**Fix.** Files are compared by hash. See [the design](../verified-backups.md).

**Cost.** Each backup hashes all local files.

**Test.** `qcx-archive`: `restore_omits_the_chain_that_a_recovery_has_abandoned`.
