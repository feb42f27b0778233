# An order executed 20 s after its deadline, when a move was completed

**Found** by a model-run test of shard moves. A plan froze one of two source shards. An order's copy reached the waiting group, and executed when the administrators froze the other shard.

**Cause.** A waiting group commits blocks, and later executes each at its own time. By that time the copy had not expired, however long the move took.

**Fix.** Under rules version 6, an engine also drops a request that expired before the latest time of its group's engines at the start.

**Safety.** The final states are certified, so all replicas have the same start time. A replica that restores a checkpoint takes the latest time of its engines instead. That is either the start time, which the last shard keeps
until a later block, or the time of an executed block, which no later block precedes. Both give the same decisions. A dropped request leaves no record, like any expired one, and a client's proof of expiry only becomes true earlier.

**Rejected.** Dropping copies by a node's own clock would diverge. Advancing the engines' time would fire their deadlines in blocks that a lane skips as idle.

**Left.** A group that is slow to start after the last freeze still executes its committed blocks late, like any group after a stall.

**Test.** `added_group_executes_no_request_that_expired_before_its_last_shard_was_frozen`.
