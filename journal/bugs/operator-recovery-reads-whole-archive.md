# A recovery read all history if a dedicated group was only prepared

Found by a model-run test of the operator's tools. `approve` failed at an old gap.

**Cause.** The search for unbacked credits goes back to the oldest tip's time, which is zero for a group without a batch.

**Fix.** The search omits a dedicated group without a shard if no source disk holds the move and two of them end within 5 s of the source's tip.
Any debit of that group follows the move, and so an honest participant's tip.

**Cost.** None. Without two such disks, or with a group that has lost all its batches, the search must still go back to genesis.

**Test.** `qcx`, `cli`: `approval_reads_no_old_history_for_a_prepared_dedicated_group`. It waits 61 s, because the gap must be that old.
