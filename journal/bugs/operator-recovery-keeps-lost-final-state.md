# A replica diverged after a recovery had lost its shard's move

Found by a model-run test of disaster recovery. An operator that took no part restored a later backup of a dedicated group. It served the abandoned state, and stopped after the second move.
Beside its old archive, it failed the audit instead.

**Cause.** Only a surviving height of 0 removed the final state. But a dedicated group can commit blocks before its move. They survive, while their batches depend on the lost state.

**Fix.** If no participant holds the shard, `recoveries.toml` omits the group, so none of its batches survives. The blocks stay in the logs. A node that holds batches refuses such a plan.

**Cost.** None. In a `recoveries.toml` from before this fix, delete that group's entry.

**Test.** `qcx`, `cli`: `lost_move_leaves_no_final_state_although_earlier_blocks_survive`.
