# A replaced disk never voted if it alone had committed the last block

Found by a model-run test; a regression of [the wait for history](storage-replaced-disk-votes-before-backfill.md). A peer failed while a replaced disk caught up, and its last messages reached only that replica.
Three honest, connected nodes with the whole history then stayed halted.

**Cause.** The replica waited until history held its last committed block, which needs that header's certificate. Three order votes had committed the block, and order votes cannot be forwarded.
The two other nodes had only two of them, so they would commit and sign it only after a new QC, which needed the waiting replica's vote.

**Fix.** The replica waits only for the blocks that its highest commit QC commits. Its heartbeats carry that QC, so every peer can commit them without a vote.

**Safety.** Only the awaited height changes. `SafetyRules` decides as before when voting is safe, and the wait only delays that.

**Cost.** The last blocks, which no QC commits yet, may be stored just after the first vote instead of before it. That holds for every voting replica.

**Test.** `qcx-simulator`: `replaced_disk_votes_if_it_alone_has_committed_the_last_block`.
