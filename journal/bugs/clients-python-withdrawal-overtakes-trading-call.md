# Python's withdrawals and trading calls overtook each other

**Found** by comparing the manuals: Python promised one call order for an account in a shard, but the SDK below it has one per authorizer. A withdrawal that followed a cancellation could be
rejected for lack of the escrow that the cancellation frees. The first response was to weaken the manual, which was no fix.

**Cause.** A request's `after` can name only a number of its own authorizer.

**Fix.** With `chains_across_authorizers`, which Python always sets, an event stays in the client until the earlier events of the other authorizer have completed. A new field in requests
would have saved the wait, but changes the signed format. Rust programs keep their documented order per authorizer.

**Cost.** One round trip at each change between the two kinds of call. An order after a transfer also waits for the read of the destination. After 1 s the transfer fails instead, so a stalled
destination cannot make the order miss 2 s.

**Tests.** `chain_across_authorizers_keeps_call_order_after_a_lost_request` and `test_trading_calls_withdrawals_and_transfers_share_one_call_order`.
