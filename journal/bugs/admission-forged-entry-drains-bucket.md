# Forged entries used up an account's limit under rules version 5

**Found** by a model-run test of admission. Sixty forgeries per second from a stranger made a grant's first funded order fail.

**Cause.** Under those rules, admission also charges for the largest result, and the refund of a forgery omitted that part.

**Fix.** The refund includes it.

**Cost.** None.

**Test.** `forged_entry_costs_its_account_nothing_under_rules_without_result_limits`.
