# An idle source group did not serve the final state

**Found** by a model-run test of nodes and disks. A dedicated node with a new disk executed nothing until the source group's next request.

**Cause.** An export waits for a new header, and asked for one with a deadline just after the state's time. A replica seals a segment only for a deadline above its own watermark, and two of the four watermarks can exceed the state's time.

**Fix.** The first attempt used the call's wall time as the deadline, which fails when the log clock is ahead of the wall clock. An export now has no deadline.
It asks ordering for a segment, at the log clock, and repeats that every 200 ms until it has a header.

**Test.** `requested_segment_is_sealed_when_the_log_clock_is_ahead`, and `dedicated_node_is_ready_only_with_the_final_state_of_its_idle_source_group` on real nodes.
