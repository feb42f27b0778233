# One bot's ID confirms another bot's dead-man switch

**Found by** a model-run test of the clients. The second bot was told "applied", and its switch was not armed.

**Cause.** The executed record has no bot, so no comparison included it.

**Fix.** A record before the outcome names the bot, and `Account::get_bot` returns it. That record is in an earlier update if a
trade-only key signed the event or the leaf was full; the SDK then fetches it. This needs no new rules version, and works for old events.

**Failed attempt.** The first version looked only at the last record before the outcome, but an order's own removals come
between the two. Python also expected a bot on actions that cannot have one. Both gave a bot conflicts with its own events,
which a model-run check of clients' records found. `test_calls_of_a_bot_do_not_conflict_with_themselves` covers them.

**Cost.** A repeat can need a second lookup. Events that are in flight together have [their own entry](clients-concurrent-bots-both-succeed.md).

**Test.** `qcx/tests/sdk/repeats.rs`, `concurrent_event_of_another_bot_is_flagged` in
`qcx-client/tests/scripted/submissions.rs`, and `test_number_of_another_bot_is_a_conflict` in Python.
