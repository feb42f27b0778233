Superseded by [anchor votes](../anchor-votes.md), which removed the count of stopped disks and the refund check.

# One operator could alter a plan so that a recovery dropped a receipt

Found by a model-run test of [the choice of the anchor's parent](operator-uncommitted-tip-reuses-sequences.md), which caused it. All four disks were stopped and intact. The last operator to join replaced
its own tip and another one with a lagging node's. Every node approved, the output said `stopped_disks: 4`, and a final fill was lost.
By removing `stored_certificate` from one tip, it could instead make an uncommitted block execute, and a refund then created money.

**Cause.** The anchor's parent had come to depend on every tip and on `has_log`, which nobody signed. An approver compared its disk only with the highest tip. A tip without `stored_certificate` selected the former rule.

**Fix.** A node signs its tip and debit report of each group with its former key, together with the plan's ID and epoch. Every step but `abandon` refuses a plan with an unsigned tip, or one without `stored_certificate`.
`approve` also refuses if the node's own entry is missing, or has another rank or `has_log` than its disk.

**Safety.** At most one tip in a plan is false. The QC of a committed block is held by three voters, so by two honest operators. With three stopped disks, at least one of those is listed, and the anchor's parent
reaches the highest rank. With four, both are, and it reaches the second highest. Each printed report is computed from the same signed tips as the anchor, so it is true of that anchor whichever version of the file it came from.

**Remains.** Whoever passes the file on can remove a whole entry, as if that node had not joined. The output of `approve` then shows the lower count and height, and that node refuses.
It can also put back an entry that a node signed for the same plan before it ran again or was restored. Only that node notices. A later model-run test
showed a lost receipt with `stopped_disks: 3` when its operator was absent, because the first operator chooses the plan's ID. The manual therefore requires every listed seat's approval, which `apply` does not enforce.
No fix was attempted, for lack of time. A node could refuse an ID that it joined before its last start.

**Rejected.** Only comparing the own entry: the faulty operator needs two honest approvals, and alters the entry of the third.

**Cost.** A plan that 0.3.0 began can only be abandoned with this build. A node whose directory changed after `join` must join again.

**Test.** `qcx`, `cli`: `plan_with_an_altered_entry_of_another_operator_is_refused`, `signed_tip_without_its_stored_certificate_is_refused`, `approver_refuses_a_plan_without_its_current_entry`,
`known_issue_reused_plan_counts_the_outdated_entry_of_an_absent_operator`.
