# `--to` failed for a group without shards

Found by a model-run test of the venue. Export and audit timed out once the group's only shard had moved.

**Cause.** They waited for a batch after `--to`, and no read reaches such a group any more.

**Fix.** If the certified state at the last height has only frozen shards, no later event can exist, and the range ends there.

**Cost.** `--to` on an idle group replays the blocks after its newest checkpoint once more.

**Test.** `qcx`, `cli`: `export_reaches_the_current_time_after_the_last_shard_of_a_group_has_moved`.
