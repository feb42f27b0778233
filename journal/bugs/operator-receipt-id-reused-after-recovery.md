# A disaster recovery reuses feed indexes and receipt IDs

**Found** while fixing [withdrawal IDs](operator-withdrawal-id-reused-after-recovery.md). After a recovery that loses updates, new ones get their feed indexes. A gateway's receipt ID is the
shard and the feed index, so a lost receipt's ID returns another receipt, and a feed that resumes from a lost index skips the new updates below it.

**Not fixed.** Raising the indexes, like the sequence numbers, would stall every client: feeds have no gaps, and a client waits for each missing index. A suffix with the recovery's epoch
in the receipt ID would work, but the gateway stores that ID in its keys and in every order and binding, so it needs a new store format, and would not help a resumed feed. It was not attempted.

A client can detect the case: sequence numbers are never reused, and the gateway's updates have a `recovery_epoch`.

**Test.** `known_issue_recovery_reuses_feed_indexes_and_receipt_ids`.
