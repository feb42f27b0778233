# An export across a lost move succeeded without trades that remain in effect

**Found** by a model-run test of the operator's tools. The documented liabilities were too low, because a credit had no debit.

**Cause.** The source's chain has no gap in its heights. Only the anchor shows that batches with surviving effects are missing, and only the table `balances` looked at it.

**Fix.** An export of events fails if its range has such an anchor, or if it ends at a time directly before one. The rows exist nowhere, so `--accept-lost-batches` exports the others.

**Test.** `added_group_outlasts_a_lost_move_new_disks_and_further_recoveries`.
