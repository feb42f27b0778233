# A feed skipped updates after a disaster recovery

**Found** while fixing [the gateway's receipt IDs](operator-receipt-id-reused-after-recovery.md). A feed that had delivered lost updates, whether it kept running or resumed by index, never delivered the new updates with those indexes.

**Cause.** A position was only an index, and a recovery reuses the lost ones.

**Fix.** A `FeedCursor` adds the recovery epoch. Every recovery changes the committee, so the client's thread puts each new committee epoch into a feed's queue, ahead of that epoch's updates.
The feed then reads the shard's recovery epoch. If that differs from the cursor's, the update before the cursor must exist under a header from before the recovery, or the feed fails with `StaleFeedCursor`.
The read has no `min_height`, because a running client has verified lost heights. Python and `qcx watch` use the same check. The gateway keeps its own.

**Rejected.** Raising the indexes would stall released clients. With the epoch in the high digits of `next_index`, a loop that compares it with a `feed_index` would silently end early.

**Cost.** After any committee change, a feed needs one read before it delivers, so it waits for a stalled shard. After a recovery, a bare index beyond the surviving updates is refused.
A surviving cursor is refused too if its last update followed an ordinary committee change, because a header's epoch does not tell that from a recovery.

**Tests.** `feed_resumes_after_a_recovery_only_from_a_surviving_position` and `test_feed_position_from_before_a_disaster_recovery_is_checked`.
