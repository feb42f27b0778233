# Python's first call after a tick change was rejected

**Found** by a review of [an earlier fix](clients-python-keeps-old-listing.md). An order that was valid on both grids got `pair_delisted`, although its name was listed.

**Cause.** The client signs the pair ID of its cached listing, and only that rejection refreshed the cache.

**Fix.** After that rejection, the call reads the listings and is sent once more under a new number, within its timeout. The rejection is certified, so nothing executes twice.

**Cost.** Such a call takes three round trips, and a call for a delisted pair takes two.

**Still open, with no fix in the client.** The rejection stays the result in two cases. It has used the caller's own `number`, and a second event under another number would execute again
when the call is repeated. Or a later call of the account has started, which the second event would follow. A read before every call would not help, because the change can commit after the read.

**Tests.** `test_first_call_after_a_tick_change_uses_the_new_listing`, `test_order_for_a_replaced_listing_never_follows_a_later_call` and
`test_known_issue_numbered_call_after_a_tick_change_is_rejected`.
