# Salvage deleted the only state of a pruned node

**Found** by a model-run test of the storage tools. Both recent checkpoints of a pruned node were damaged. `qcx salvage` exited with 0 and height 0, and deleted every retained checkpoint. A second test showed that it neither replaced nor reported a damaged archived batch.

**Cause.** Only a recent checkpoint counted as a start. Retained ones were deleted as derived from history, which they are not once that is pruned. Archived heights counted as intact by their local markers.

**Fix.** The start is the newest intact checkpoint, recent or retained, local or archived, so no intact one lies above the end. Salvage makes it a recent checkpoint, and copies the archived batches of its replay. It deletes only index files, and refuses a pruned directory without any start. It reads the archive for each batch that a source offers, and for the replay.

**Cost.** The archive must be reachable. Archived batches that no source offers and no replay needs are not read, because that could take days; `qcx audit` reads them.

**Test.** `salvage_of_a_pruned_node_starts_from_an_archived_checkpoint_and_repairs_archived_batches`.
