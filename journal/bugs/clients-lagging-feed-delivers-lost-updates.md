# A lagging feed delivered lost updates under the new recovery epoch

**Found** by a model-run test of [the cursor check](clients-feed-skips-updates-after-recovery.md). A slow consumer got the lost updates 3 and 4, never their replacements, and no error.

**Cause.** An earlier committee change was still in the feed's queue. Its check ran after the recovery and advanced the cursor's epoch, while the queue still held updates of the lost chain.

**Fix.** A feed whose cursor changes its epoch discards its queue and continues from history.

**Cost.** The queued updates are fetched again, once per recovery.

**Test.** `lagging_feed_delivers_no_lost_update_under_the_new_recovery_epoch`. The original case now delivers the new updates 3 to 5, in three of three runs.
Its script expects `StaleFeedCursor` instead, but that consumer has seen no lost update, so its position is valid.

The original reproduction of the lagging feed accepts only an error, so it rejects the fix. A second model-run test confirmed that the feed delivers the correct updates.
