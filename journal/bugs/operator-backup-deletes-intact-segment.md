# A backup deleted its intact open segment

Found by a model-run test of the operator's tools. A node sealed the prefix of a damaged segment, and the next backup kept only
that prefix.

**Cause.** A sealed segment superseded an open one if it had at least as many bytes.

**Fix.** A backup must have every height of the previous one. See [the design](../verified-backups.md).

**Test.** `qcx-archive`: `damaged_source_does_not_replace_the_previous_backup`.
