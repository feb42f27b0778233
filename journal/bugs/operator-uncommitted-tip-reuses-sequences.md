Superseded by [anchor votes](../anchor-votes.md), which removed the count of stopped disks and the refund check.

# A recovery reused lost sequence numbers, and a refund created money

Found by a model-run test of the recovery. One node alone held the QC of a block with withdrawals, and stayed down. The others dropped that block, gave its sequence numbers to a transfer and a withdrawal,
and lost their disks. After the recovery, the withdrawal's ID belonged to another account, and the surviving return of the lost transfer credited 400 USD that nobody had paid.

**Cause.** The chain continued from the highest certified block. An uncommitted one executes before the anchor's step of 10^13, so it takes numbers that the lost chain may have used.

**Fix.** The anchor extends the lowest block on the highest tip's path whose rank reaches both of these:

- every block that a participant's header or log proves to be committed;
- the third lowest tip among the stopped disks, if there are three.

**Safety.** The plan is then equal to one whose disks never received the later blocks, as with older backups, so no voting rule changes. The anchor's votes name its parent, and each approver
requires that its own committed blocks survive. A committed block has three voters that hold its QC, and any three stopped disks include an honest one of them, so they still lose no receipt.
That needs each honest tip to be authentic, which this fix first [overlooked](operator-altered-plan-drops-receipt.md).
With fewer, only committed blocks execute before the anchor. Those have the same sequence numbers in both chains. The credit and move checks use the shortened chain.

**Rejected.** Taking the step before the uncommitted blocks changes what the engine computes, and the IDs of their receipts. Only checking the surviving returns leaves the reused IDs.

**Cost.** With fewer than three stopped disks, a block is lost if only the lost disks knew of its commit. It is above the surviving height.

**Remains.** The three stopped disks can include backups of nodes that ran again and dropped the last certified block. Their files equal those of nodes that never ran again, where that block
may have receipts and must execute. Only the operators know which holds, and the manual gives the restore for that case. With four stopped disks, a block that only one holds is omitted.
IDs can then be reused, but a holder of the group's last batch refuses the plan if an uncommitted block survives and any participant reports a refund of a later sequence number.
Such a refund creates money only if the operators also skip the manual's restore, and the faulty operator is the only holder of that batch or of the refund. A lagging node cannot make this check, because it would refuse plans that lose nothing.

**Test.** `qcx`, `cli`: `uncommitted_tip_of_two_stopped_disks_does_not_execute`, `refund_does_not_survive_beside_an_uncommitted_block_of_its_source`,
`known_issue_uncommitted_tip_of_backups_executes_although_their_nodes_ran_again`.
`qcx-replica`, `storage`: `anchor_extends_only_the_blocks_that_are_committed_or_that_three_stopped_disks_leave_open`.
