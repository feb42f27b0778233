# A recovery kept a credit from a group that was not in the plan

A model-run test of the operator's tools found it. A dedicated group debited a transfer and was then lost together with its move. The
recovery kept the credit, and the restored source group still had the amount.

The search skipped a credit whose source group had no tip. It now counts that credit as unbacked. The search ends at the time of the oldest tip,
which covers an absent group only if its move is lost too. So each tip also lists its moved shards, and their groups must join.

A refund is an ordinary credit whose proof is the return's header, so the same check covers it (R6). The source shard itself rejects the
refund of a lost debit.

Test: `credit_from_a_dedicated_group_that_no_plan_lists_is_refused`.
