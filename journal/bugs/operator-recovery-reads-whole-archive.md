# A recovery read all history if a dedicated group was only prepared

Found by a model-run test of the operator's tools. `approve` failed at an old gap.

**Cause.** The search for unbacked credits goes back to the oldest tip's time, which is zero for a group without a batch.

**Fix.** The first fix omitted such a group's time. The search now [compares transfer indexes instead of times](operator-skewed-recovery-creates-money.md), which needs no such exception.

**Cost.** None.

**Test.** `qcx`, `cli`: `approval_reads_no_old_history_for_a_prepared_dedicated_group`.
