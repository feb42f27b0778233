# `qcx watch book` could exit at a second change of the tick size

**Found** by a review of the command line. It was not reproduced, because the change must execute between two consecutive reads.

**Cause.** The command subscribed to the listing that it had just read, and took `PairReplaced` for a fatal error.

**Fix.** `Client::subscribe_current_book` finds the name again until its listing is current.

**Test.** `names_and_feeds_follow_a_new_tick_size` gives it a replaced listing.
