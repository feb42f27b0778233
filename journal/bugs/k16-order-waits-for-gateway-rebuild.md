# K16: a standby gateway read the feed only at the first order

Found by a model-run check of client records under faults. That order took over 5 s.

**Cause.** Accounts were followed from their first use.

**Fix.** Every configured account is followed from the start, which costs the memory of an active account for each. The bug remains for a gateway that has just started with an empty disk: it must read the whole feed to know that an ID is unused, because a shard keeps only recent tags.

**Test.** `order_ids.test.js`.
