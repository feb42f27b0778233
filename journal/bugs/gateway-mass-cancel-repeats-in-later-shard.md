# A repeated mass cancel executed in a shard that the account had joined since

**Found** by a model-run test of the gateway, with an empty disk while the earlier shard stalled.

**Cause.** The later shard had no end marker, so the repetition equalled a new request there.

**Fix.** A gateway that starts to follow a feed copies into it the end markers that it lacks, for the last 1,024 mass cancels that a client has named.

**Cost.** One carrier for each such mass cancel and new shard.

**Still open** if no gateway has read both shards before the stall. The later shard then has the same state with and without the first mass cancel, so a gateway must execute both requests or neither.
Waiting for all shards would keep a new gateway from cancelling in a stall, which needs fewer faults, and was [tried before](gateway-mass-cancel-repeats-in-home-shard-stall.md). Only the entry's proof could carry the IDs.

**Test.** "a repeated mass cancel spares a shard that the account joined since".
