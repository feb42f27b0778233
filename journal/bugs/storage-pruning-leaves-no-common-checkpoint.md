# Pruning left no state for audits and new disks

**Found** by a model-run review, and shown by tests of the storage tools. After four disk replacements and a prune, every audit skipped 1,300 of 1,700 kept batches, unread. After two replacements, a new disk stayed `backfilling` without any load. The documented remedy, a manual copy of `*.retained` files, made a node sign state that one other operator had supplied.

**Cause.** A node retained whichever checkpoint it happened to have. Staggering, skipped writes and downloads made those differ, a download needs two equal ones, and an emptied group retained none.

**Fix.** `qcx prune` replays to the first height from the retention height on at which no shard lags, and retains that checkpoint before it removes a file. The audit now tracks the cut and the checkpoint schedule too, so the result has the bytes that a replica writes. An audit without such a state verifies the certificates and the chain of the batches that it cannot replay. The manual copy is no longer documented.

**Wrong guess.** We first took the state after a plain replay. The comparison of bytes failed: an idle shard skips blocks, and only a checkpoint's block advances its time. Operators with different start checkpoints could have disagreed. The replay now marks that block as a checkpoint.

**Safety.** The checkpoint comes from certified batches and from a checkpoint of the same node, so the node still signs only state that it has computed or that two peers have signed.

**Rejected.** A requester could repeat its request from the second lowest offer until two peers agree. It would end at a late checkpoint, and silently give up the audit of the batches before it.

**Cost.** A prune replays up to an hour of history, or all of it on a disk that has no earlier checkpoint. On a full disk it prunes first, and writes the checkpoint from memory.

**Left.** A new disk waits until two peers have run the command. A venue that an earlier release has pruned gets a common checkpoint with its next retention height. If two peers retain different checkpoints within a lag that spans the retention height, they offer those instead.

**Tests.** `prune_writes_the_checkpoint_that_a_replica_takes_at_the_retention_height` compares the bytes. The tests of a paused node, a replaced disk and an emptied group require the exact height again, and no longer repeat their set-up.
