# Three replicas held the whole chain, and never voted again

**Found** by the simulator, in seed 20019029.

**Cause.** After a power loss, each survivor's write-ahead log lacked other blocks. A replica committed and served its logged blocks only if they reached the highest QC; see [the trace](../slow-recoveries.md#three-logs-with-different-gaps).

**Fix.** It commits and serves the certified blocks before its first gap.

**Safety.** The commit rule is the same: a verified QC commits its block's parent if their views are consecutive. The rule was applied only to the highest such QC, and now also to the highest that connects to the root.
All committed blocks lie on one chain, so the lower one is an ancestor of the higher one. A recipient verifies served blocks as before.

**Test.** `replicas_rebuild_the_chain_from_logs_with_different_gaps`. [The sweeps](k14-view-timeouts-diverge.md#runs) include the change.
