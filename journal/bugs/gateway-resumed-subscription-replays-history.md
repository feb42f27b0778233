# A resumed account subscription replayed a shard's history

**Found** by reading [the earlier fix](gateway-account-channel-replays-history.md).

**Cause.** A subscription starts at a time in an unread shard, but its result had only the index 0.

**Fix.** `receipt_ids` has that time, and `after` accepts it. A binary search of the stored updates finds the position. CCXT already returns that value unchanged.

**Cost.** A gateway of 0.4.0 refuses such a cursor. A client that uses only the result's `after` still gets the replay.

**Test.** "an account subscription omits the history of a shard that is read later".
