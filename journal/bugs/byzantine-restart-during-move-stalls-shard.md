# A restart during a move stalled the shard

**Found** by a model-run test with a faulty operator. A dedicated node that was down during the move got no final state. With one operator withholding signatures, no order had a receipt.

**Cause.** That of [the idle source group](storage-dedicated-replica-waits-for-idle-source.md).

**Fix.** The same.

**Test.** `dedicated_node_is_ready_only_with_the_final_state_of_its_idle_source_group`.
