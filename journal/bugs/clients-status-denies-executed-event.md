# The status of an executed event is "unused" or "below_floor"

**Found by** a model-run test of the clients. It asked for a withdrawal, and for an old filled order.

**Cause.** Only the numbers of orders were read, and the state does not say which numbers below the floor executed.

**Fix.** `Account::get_event_status` asks history about a number below the floor. Python also reads the numbers of
withdrawals. Answering `closed` from them would be wrong for an unused order with the same number, so that case raises an
error unless the caller names the `number_space`.

**Cost.** A second read for a number that no order has used.

**Test.** `test_status_does_not_deny_an_executed_withdrawal` in Python, and `unused_number_below_the_floor_is_reported` in
`qcx-client/tests/scripted/submissions.rs` for the lookup.
