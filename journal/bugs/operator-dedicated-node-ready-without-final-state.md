# A dedicated node was ready without its final state

**Found** by a model-run test of the operator's tools. While its source node was down, a node with a new disk answered `/ready` with 200, and its audit failed.

**Cause.** A peer's checkpoint starts execution too, and readiness did not ask for the final state.

**Fix.** Execution reports `is_final_state_missing` until that file is verified and stored, and `/ready` fails meanwhile. The node still votes and signs.

**Cost.** Such a node is not ready while its source node is down.

**Test.** `dedicated_node_is_ready_only_with_the_final_state_of_its_idle_source_group`.
