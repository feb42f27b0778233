# An interrupted backup became the surviving chain

Found by a model-run test of the operator's tools. The recovery succeeded, and the group never traded, because no operator had the
batches below the tip.

**Cause.** Nothing marked a backup as complete.

**Fix.** The manifest is written last, and an older backup without one must have no gap. See [the design](../verified-backups.md).

**Test.** `qcx-archive`: `objects_without_a_manifest_are_no_backup`, `backup_of_an_earlier_release_restores_unless_it_has_a_gap`.
