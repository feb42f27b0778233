Superseded by [anchor votes](../anchor-votes.md), which removed the count of stopped disks and the refund check.

# Three intact disks lost a receipt if one node lagged

Found by a model-run test of [the choice of the anchor's parent](operator-uncommitted-tip-reuses-sequences.md), which caused it. All nodes were killed right after a receipt, and three recovered with intact disks.
The plan counted two stopped disks, and dropped the block that both held. A withdrawal then had two receipts with different IDs.

**Cause.** A disk counted only with `has_log`, which is false if history is ahead of the log, or if the node cannot execute a block that it voted for. Both are normal for a lagging node.

**Fix.** Each live log with a voting state counts, and so does a backup's own log unless the restored history is ahead of it. A disk counts with the rank of its highest QC, not that of its tip.
The printed count omits a disk without `has_log` whose QC is above every tip, and the output and the manual now say that only this count decides.

**Safety.** Each voter of a committed block's child has logged a QC of at least that block's rank, whether or not it can execute the block. So the highest of three ranks, or the second highest of four, reaches it.
The anchor's parent is the highest tip if no tip reaches that rank. A live log shows that its node did not run again, so counting it reuses no sequence number, [unless `apply` wrote it](operator-uncounted-disks-keep-uncommitted-block.md). A false rank only acts like a false tip.

**Rejected.** Counting the lagging disk with its tip: among four disks, the second highest tip can then be below a committed block.

**Test.** `qcx`, `cli`: `uncommitted_tip_of_three_stopped_disks_survives_although_one_lags`. `qcx-replica`, `storage`: `lagging_disk_counts_with_its_highest_qc`.
