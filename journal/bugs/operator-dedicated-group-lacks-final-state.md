# A dedicated node with a new disk never became ready

**Found** by a model-run test of the operator's tools. The node had no final state after 30 s.

**Cause.** That of [the idle source group](storage-dedicated-replica-waits-for-idle-source.md).

**Fix.** The same.

**Test.** `dedicated_node_is_ready_only_with_the_final_state_of_its_idle_source_group`.
