# A slow backup could not be restored without the archive

**Found** by a model-run test of the operator's tools. While a backup uploaded its checkpoint, the node archived the batches above it. The backup exited with 0 and deleted the previous checkpoints, and its restore failed once the machine was lost with its archive.

**Cause.** The check for completeness counted every archived batch, also those of the replay.

**Fix.** Before it writes its manifest, a backup checks that it has all batches above its own newest checkpoint. It copies the missing ones from the archive, or fails and leaves the previous backup unchanged. Failing alone would have starved a backup that is always that slow.

**Test.** `backup_that_the_archive_has_overtaken_restores_without_it`.
