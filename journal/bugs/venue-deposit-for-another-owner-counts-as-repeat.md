Superseded by [the account registry](../account-registry.md).

# A deposit that differed only in `--owner-key` counted as a repetition

**Found** by a model-run review, and reproduced. Under a used ID, it exited with 0 and reported the original outcome. Nothing was deposited.

**Cause.** A record omits the conditions of its action.

**Fix.** After such a repetition, the command reads the current owner. If that is the named key, it has the deposit with the account's balances, and the original outcome stands.
Otherwise the outcome is unknown, and the message says that an equal deposit has executed, with its sequence and height. An onboarding needs no read, because its registration's record has the key.

**Cost.** A true repetition that names a key which has since been replaced exits with 4 instead of 0, however often it is run. Without `--owner-key` it returns the original outcome.

**Failed attempts.** An ID conflict instead of the unknown outcome also denied that true repetition, which invites a second deposit.
A search of the account's feed for the owner at the time of the deposit would separate the two, but its lookups timed out: a custodian's key cannot read a feed.
Recording the condition needs a new rules version and record type, and was not built.

**Tests.** `deposit_counts_as_a_repeat_only_for_the_current_owner_key` and `onboarding_returns_its_outcomes_after_the_owner_key_is_replaced`. `known_issue_deposit_for_an_owner_key_returns_its_outcome_after_that_key_is_replaced` shows the cost.
