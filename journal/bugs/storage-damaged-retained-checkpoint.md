# A damaged retained checkpoint was never repaired

**Found** by a model-run test of the operator's tools. A pruned node with a damaged `*.retained` file was ready, and its audit started at a recent checkpoint.

**Cause.** Nothing read the file before an audit or a peer needed it.

**Fix.** The replica reads its first retained checkpoint from the retention height on, after a start and then hourly. A damaged one is missing, as on a new disk: the node is not ready until it has downloaded it.

**A deleted file** left no trace, and the retention height does not tell which checkpoint should exist: a venue that 0.4.0 pruned has any height. So each pass records its file as `<height>.audit-base`,
and a later pass that finds only a higher one treats it as damaged. A truncation of history removes the record, because a disaster recovery can abandon that checkpoint.

**Left.** A file that is deleted before its first pass, at most an hour after it was written, is not noticed. The later retained checkpoints, which a replay can derive, are not read.

**Test.** The end of `prune_writes_the_checkpoint_that_a_replica_takes_at_the_retention_height`.
