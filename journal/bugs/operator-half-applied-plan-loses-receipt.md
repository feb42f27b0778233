Superseded by [anchor votes](../anchor-votes.md), which removed the count of stopped disks and the refund check.

# Abandoning a half-applied plan loses a receipt

Found by a model-run test of an upgrade during a recovery. Two nodes applied a plan with three stopped disks. The others abandoned it, as the error about [unsigned tips](operator-altered-plan-drops-receipt.md) advises,
and restored a backup of the first two. The next plan counted two stopped disks, and an order with a receipt executed again. Its output said that such a receipt may be lost.

**Cause.** With fewer than three stopped disks, [the anchor's parent](operator-uncommitted-tip-reuses-sequences.md) omits every block that no QC commits. An earlier anchor's QC commits nothing, so its parent is omitted too.

**Attempt, not merged.** `select_anchor_parent` stopped at a block that equals its parent's `create_anchor`. That fails `uncommitted_tip_of_two_stopped_disks_does_not_execute`, which guards against created money and uses
an earlier anchor as its uncommitted block. The rule may be right, but that test first needs another way to leave such a block, and a review. The manual says to finish such a plan.

**Test.** `qcx-replica`, `storage`: `known_issue_second_plan_omits_the_block_that_a_half_applied_one_kept`.
