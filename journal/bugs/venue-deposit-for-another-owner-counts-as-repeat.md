# A deposit that differs only in `--owner-key` counts as a repetition (open)

**Found** by a model-run review, and reproduced. Under a used ID, it exits with 0 and reports the original outcome instead of an ID conflict. Nothing is deposited.

**Cause.** A record omits the conditions of its action.

**Failed attempt.** The command reported a conflict if the named key was not the current owner's. That also denied a true repetition after a key replacement, which invites a second deposit:
`deposit_for_an_owner_key_returns_its_outcome_after_that_key_is_replaced` failed. It was undone, so there is no cost. Recording the condition needs a new rules version and record type, and was not built.

**Test.** `known_issue_deposit_for_another_owner_key_counts_as_a_repeat`.
