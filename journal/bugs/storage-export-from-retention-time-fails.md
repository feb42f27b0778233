# An export could not start at the retention time

**Found** by a model-run test of the storage tools. After `qcx prune --height-at TIME` and a disk replacement, `qcx export --from TIME` failed with "the batch at height 1 is pruned".

**Cause.** The command printed the first height from that time on. A new disk has no earlier batch, so nothing showed that the previous one was before the time.

**Fix.** It prints the last height before the time, so every node keeps that proof. A height that was approved earlier needs `--from-height`, or no start.

**Test.** `audits_and_exports_follow_history_into_the_archive` checks the height.
