Superseded by [anchor votes](../anchor-votes.md), which removed the count of stopped disks and the refund check.

# Two old backups let an uncommitted block of one disk execute

Found by a model-run test of [the choice of the anchor's parent](operator-uncommitted-tip-reuses-sequences.md). One intact disk held a block that the others had dropped. Two operators restored old backups of stopped nodes,
so the plan counted three stopped disks. The block executed, and a paid withdrawal's ID went to another account.

**Cause.** Every disk with its own log counted as stopped, whatever its age.

**Fix.** Of the disks below a block that the plan proves to be committed, only the highest counts, for the anchor and in the output.

**Safety.** Three nodes held that block's QC. So at most one honest node that did not run again is below it, and three such nodes still give a count of three. The disks that no longer count
are below a block that survives anyway, so none of them holds the QC of a later committed block.

**Remains.** One old backup still counts, because it equals the disk of a lagging node. So does a backup from the stop at which the block was certified. The manual gives the restore for those cases.

**Test.** `qcx-replica`, `storage`: `only_one_disk_below_a_committed_block_counts_as_stopped`.
