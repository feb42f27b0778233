# Opening a feed in Python could take two timeouts

**Found** by reading the client. The read of the listing and that of the feed's position each had a whole timeout. So did a repeated call and the reload of its listings.

**Fix.** The later read gets the rest of the call's timeout.

**Cost.** None.

**Tests.** `test_listing_read_and_opening_of_a_feed_share_one_timeout` and `test_repeated_call_and_its_listing_read_share_one_timeout`.
