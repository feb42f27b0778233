# An executed withdrawal got 403 after its client lost `can_withdraw`

**Found** by a model-run test of the gateway, which repeated a withdrawal and a transfer after the change.

**Cause.** The REST handlers checked the permission before the lookup of the ID.

**Fix.** One function checks all of a client's permissions, directly after that lookup. A repeated transfer gets `unknown` with its debit's `receipt_id`, because the gateway confirms a credit
by sending it again, which this client may not do.

**Cost.** The 403 for a new request waits for a read of the feed.

**Test.** "a client without can_withdraw is denied no executed debit, and sends no event" in `order_ids.test.js`.
