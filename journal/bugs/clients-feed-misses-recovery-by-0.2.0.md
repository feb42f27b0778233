# A feed does not detect a recovery that 0.2.0 made (superseded by [the rules for old data](../old-stored-data.md))

**Found** by a review of [the cursor check](clients-feed-skips-updates-after-recovery.md), and reproduced with data that the released program recovered. A feed that resumes after lost updates skips their replacements.

**Cause.** That release raises no sequence number, so the recovery epoch stays 0. To a client, its recovery looks like key rotations.

**Failed attempt.** Every committee change counted as a possible recovery. The stale index was refused, but so was a valid one after an ordinary rotation, which programs of both releases rely on.
`feed_resumes_by_index_after_a_key_rotation` failed. It was undone, so there is no cost.

**Test.** `known_issue_feed_does_not_detect_a_recovery_by_the_second_release`.
