# A replaced disk sometimes voted before its backfill

Found by a model-run test of the [fix for K13](storage-four-disk-replacements-lose-outcomes.md). With a short history, about every third
start on an empty disk voted and served with most batches missing.

**Cause.** Fetched blocks raced the checkpoint download. Execution skipped to the checkpoint, which left a gap in history. Ordering had
already committed those blocks, so it ignored the checkpoint and awaited no backfill.

**Fix.** Ordering records the height of every downloaded checkpoint, compares it with the height that history has reported, and also waits
during a download. The order of those inputs no longer matters.

**Second cause.** Under load, real nodes still voted without most of their history. A replica that caught up by blocks alone awaited nothing, although ordering can be 200,000 events
ahead of execution. A restart, or a checkpoint that arrived after the vote, then dropped those blocks, and the replica voted with a gap. We slowed the peers' checkpoints, ran the replaced node on one core,
and killed it at its first vote: 5 of 6 starts had stored less than half of the history, and 2 had stored nothing.

**Second fix.** When a rejoining replica could first vote, ordering notes its height and asks history to report once every batch up to it is durable. None of 18 starts then voted early.
The height stays fixed, so the wait ends under any load. A dedicated group's replica does not wait while it has no state and only empty blocks, because nobody executes those before the move.

**Safety.** The rule only makes `is_caught_up` false for longer. `SafetyRules` fixes its rejoin view at the same moment as before, and evaluates the same conditions when the wait ends.
To its peers, the replica is one whose catch-up is slow, which the safety argument allows. The same holds for the wait [after `qcx recover`](storage-backfill-from-archives-delays-voting.md):
the skipped views count from the view of the first vote, and no forgotten vote is later than the disk's loss.
The wait needs no new block: it ends at a block that a known QC commits, heartbeats carry that QC to the peers, and they sign its header without voting.
At first it also covered blocks that only order votes had committed, [which could halt the group](storage-rejoin-waits-for-uncommitted-header.md).
The simulator passed seeds 0 to 9,999 plain, with `--twins` and with `--move-shard`.

**Cost.** The group tolerates no further fault until the backfill ends, and until the replica has executed and stored the blocks that it fetched.

**Test.** `qcx-replica`: `backfill_is_awaited_in_any_order_of_blocks_checkpoint_and_report`. `qcx-simulator`: `replaced_disk_that_catches_up_by_blocks_votes_only_after_it_has_stored_them`.
