# A replica's own later checkpoint replaced a damaged audit base

**Found** by CI on a loaded machine: `prune_writes_the_checkpoint_that_a_replica_takes_at_the_retention_height` waited in vain for the repair of a damaged base. It passed three reruns.

**Cause,** by reading, because the failed run left no log. The marker of a missing base named the next *retained* checkpoint, or else the newest published one. Any retained checkpoint below the marker ends the search.
If the replica published a checkpoint before its peers had answered, it retained its older published one, and took that for the base. It then could not audit the batches between the two, although its peers had the file.

**Fix.** The marker names the lowest checkpoint of either kind above the lost one.

**Test.** `older_published_checkpoint_does_not_replace_a_lost_base`, for a damaged and a deleted file.
