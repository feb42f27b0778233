# `qcx prune` deleted history although damage had prevented its checkpoint

**Found** by a model-run test of upgrades. With one damaged bit in an archived segment below the retention height, `prune --delete` exited with 0 and wrote no checkpoint. The export from the retention height then failed for good.

**Cause.** The replay reports every unreadable batch below the retention height as pruned, also after a failed request to the archive. The command skipped the checkpoint for a pruned batch, as a new disk needs.

**Fix.** It skips the checkpoint only if no segment names that height. Otherwise it removes nothing, and names `qcx salvage --from`.

**Cost.** Such damage delays the freeing of a full disk until the operator repairs or deletes the segment.

**Test.** `prune_deletes_nothing_while_damage_prevents_the_retained_checkpoint`.
