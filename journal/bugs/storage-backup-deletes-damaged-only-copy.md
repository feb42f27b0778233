# A backup deleted a damaged segment that it alone held

**Found** by a model-run test of the storage tools. One bit of a pruned segment was flipped in the backup. `qcx backup --verify-all` exited with 0, printed nothing, and deleted the object with its 600 intact batches.

**Cause.** A damaged object was left out of the new manifest, and then removed as unlisted. By reading we found a second form: if both checkpoints of the node were damaged, the backup skipped them and deleted its own intact ones.

**Fix.** A damaged segment or retained checkpoint stays in the manifest, and each run that verifies it warns. A restore takes its intact batches. The previous checkpoints stay until the node supplies an intact one. We did not make the command fail: the new backup is complete, and a failure that no action ends would hide real ones.

**Tests.** `backup_keeps_and_reports_a_damaged_object_that_the_node_no_longer_has`, for each pruned file, and `backup_keeps_its_checkpoint_while_the_node_has_no_intact_one`.
