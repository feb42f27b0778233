# Python's first call after a tick change was rejected

**Found** by a review of [an earlier fix](clients-python-keeps-old-listing.md). An order that was valid on both grids got `pair_delisted`, although its name was listed.

**Cause.** The client signs the pair ID of its cached listing, and only that rejection refreshed the cache.

**Fix.** After that rejection, the call reads the listings and is sent once more under a new number, within its timeout. The rejection is certified, so nothing executes twice.

**Cost.** Such a call takes three round trips, and a call for a delisted pair takes two.

**Still open.** The rejection stays the result in two cases. It has used the caller's own `number`, and a second event under another number would execute again
when the call is repeated. Or a later call of the account has started, which the second event would follow.

**Failed attempt.** A numbered call first read the listings, which made the known-issue test pass. But in an outage such a call raised `UnavailableError` instead of `UnknownOutcomeError`, which breaks
the documented loop that repeats a number until it has an outcome. The median of 300 calls rose from 10.9 to 20.1 ms on a loaded machine, and a change can still commit after the read.
The rejection is certified and moves nothing, so the attempt was undone.

**Tests.** `test_first_call_after_a_tick_change_uses_the_new_listing`, `test_order_for_a_replaced_listing_never_follows_a_later_call` and
`test_known_issue_numbered_call_after_a_tick_change_is_rejected`.
