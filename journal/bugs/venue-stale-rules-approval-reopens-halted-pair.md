# An unused reopening ended a later halt of a pair

**Found** by a model-run test of the venue's controls. After halt, reopen and halt, a spare reopening from the first halt was applied.

**Cause.** `expected_rules` compares values, and both halts had the same.

**Fix.** `set-rules` signs its time of proposal, and is superseded like the other controls unless it only makes the status stricter. Once a pair has had such a change,
a `set_rules` with `expected_rules` and no time counts as older. A counter of changes would have voided a halt that was signed in advance.

**Cost.** A program that sends such a `set_rules` beside the command line must add the condition `proposed_at`.

**Tests.** `old_rules_approval_can_halt_a_pair_but_not_reopen_it` and `unused_approvals_do_not_undo_a_registration_or_a_halt_of_a_pair`.
