# A subscription stays on the old, empty book

**Found by** a review of the controls, and shown by a model-run test of the clients. After a tick change, a book was silent,
also when it was opened again.

**Cause.** A subscription kept its pair ID, and Python opened new ones with the cached listing.

**Fix.** `PairFeed` selects changes by name, and reads the listings when an update has an unknown pair. Python's market feed
thus continues, also when it resumes from before the change. A book holds ticks, which its consumer would misread, so it
fails with `PairReplaced` at the successor's first order. Opening the book of a replaced listing fails at once.

**Test.** `names_and_feeds_follow_a_new_tick_size` in `qcx/tests/sdk/listings.rs`, and
`test_subscriptions_do_not_stay_on_a_replaced_listing` in `clients/python/tests/test_listings.py`.
