# The first backup after an upgrade dropped archived history (superseded by [the rules for old data](../old-stored-data.md))

Found by a model-run test of the backup fixes. 0.2.0 had saved a segment and archived it later. After a new backup to that location,
a restore without the archive lacked the segment.

**Cause.** A backup kept earlier files only if a manifest listed them.

**Fix.** Without a manifest, it verifies and copies the old files that the node's archive markers name, and those with a batch
that no node has. It leaves out the others, which may be of an abandoned chain. **Cost.** The location holds those files twice
until the operator deletes the old ones.

**Test.** `qcx-archive`: `first_backup_after_an_upgrade_keeps_the_archived_segments`.
