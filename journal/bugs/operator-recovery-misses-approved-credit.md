# A recovery overlooked a credit that the custodians had approved

Found by reading [the search for unbacked credits](operator-skewed-recovery-creates-money.md). A plan could keep such a credit and lose its debit, which creates money.

**Cause.** An approved credit is wrapped in [a condition](operator-approved-credit-survives-recovery.md). The search unwrapped the requests of the last second, but not the stored outcomes.

**Fix.** It unwraps both.

**Cost.** None.

**Test.** `qcx-replica`, `storage`: `unbacked_credit_is_found_if_custodians_approved_it`.
