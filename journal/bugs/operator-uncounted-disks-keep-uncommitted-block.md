Superseded by [anchor votes](../anchor-votes.md), which removed the count of stopped disks and the refund check.

# Disks that a plan does not count keep an uncommitted block

Found by a model-run test of [the count of lagging disks](operator-lagging-disk-loses-receipt.md), which brought it back; 0.3.0 at `84111f2` has it too. One node alone held the QC of a block that the others dropped.
All applied a plan that continued from another disk, and that disk was lost before the nodes started. The second plan printed no stopped disk, executed the dropped block, and gave a paid withdrawal's ID to another account.
With a surviving refund, `approve` refused the plan, so no money was created.

**Cause.** `count_stopped_disks` omits a disk whose QC is above every tip, but `select_anchor_parent` uses its rank. No tip reaches that rank, so the highest one is kept, although the QC belongs to another branch.

**Not fixed, and no fix was attempted.** Ignoring the ranks unless three disks count would drop receipts that a lagging disk's QC now saves, and would need its own review.

**Test.** `qcx-replica`, `storage`: `known_issue_uncounted_disks_keep_an_uncommitted_block`.
