Superseded by [the account registry](../account-registry.md).

# An onboarding's summary advised a repetition that cannot help

**Found** by a model-run review of [the overlap check](venue-onboarding-ids-overlap.md), and reproduced. The failed row asked for a check of the balances, and the last line said "Submit the file again", which gives the same answer forever.

**Cause.** The summary gave that advice for every unknown outcome.

**Fix.** It gives it only if some account's first failure is one that a repetition can resolve. The exit code stays 4.

**Cost.** None.

**Test.** `summary_advises_a_repetition_only_if_that_can_complete_the_file`.
