# Abandoning a half-applied plan loses a receipt (open)

Found by a model-run test of an upgrade during a recovery. Two nodes applied a plan with three stopped disks. The others abandoned it, as the error about [unsigned tips](operator-altered-plan-drops-receipt.md) advises,
and restored a backup of the first two. The next plan counted two stopped disks, and an order with a receipt executed again. Its output said that such a receipt may be lost.

**Cause.** With fewer than three stopped disks, [the anchor's parent](operator-uncommitted-tip-reuses-sequences.md) omits every block that no QC commits. An earlier anchor's QC commits nothing, so its parent is omitted too.

**Fix.** None was attempted, for lack of time. `select_anchor_parent` could stop at a block whose child's statement equals `create_anchor_statement`. The manual says to finish such a plan.

**Test.** `qcx-replica`, `storage`: `known_issue_second_plan_omits_the_block_that_a_half_applied_one_kept`.
