# Cancellations without a pair for a stalled shard blocked their WebSocket

**Found** by reading the code.

**Cause.** A call counted as stalled only if it named its shard.

**Fix.** The shard of a `client:` target comes from the earlier calls or the cache. A call with an unknown target counts as stalled if any shard does.

**Cost.** One more lookup for such a call.

**Test.** "cancellations without a pair for a stalled shard block no WebSocket".
