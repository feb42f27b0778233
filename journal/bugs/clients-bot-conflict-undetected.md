# One bot's ID confirms another bot's dead-man switch

**Found by** a model-run test of the clients. The second bot was told "applied", and its switch was not armed.

**Cause.** The executed record has no bot, so no comparison included it.

**Fix.** The bot is in the record before the outcome, and `Account::get_bot` returns it. That record ends the previous update
if a trade-only key signed the event or the leaf was full; the SDK then fetches that update. This needs no new rules version,
and works for old events.

**Cost.** A repeat can need a second lookup. Two trade-only keys that have the same number and content in flight together
still both succeed, because neither receives the bot.

**Test.** `qcx/tests/sdk/repeats.rs`, `concurrent_event_of_another_bot_is_flagged` in
`qcx-client/tests/scripted/submissions.rs`, and `test_number_of_another_bot_is_a_conflict` in Python.
