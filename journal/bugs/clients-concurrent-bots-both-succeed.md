# Two bots with the same event in flight both succeeded

**Found** by reading the fix for [bot conflicts](clients-bot-conflict-undetected.md), and reproduced against scripted replicas. It needs one number and the same content from two programs at once.

**Cause.** For a trade-only key, the `bot` record and the outcome had different recipients, and so were in different leaves. The second bot took the outcome's leaf for its own.

**Fix.** Under rules version 3, both records have the outcome's recipients, and share a leaf.

The leaf also shows no bot if the event that executed had none, or if the size limit splits the two records. For a bot's event with a number that the caller chose, the client then searches the
preceding leaves of the batch before it completes the submission. A key that may not read them got the outcome only because it signed the event.

**Cost.** One lookup for such a leaf, and three for a trade-only key. Under rules version 2, that key pays them for every event of a bot with a chosen number.

**Limit.** An event without a bot is still confused with a bot's if both programs share one trade-only key, or if the bot's executes first and its records are split.
Both are cases of [a repeat in flight with its original](k12-resubmission-flag.md): the two are one order, as `equal_event_of_a_bot_in_flight_is_the_same_order` shows. Closing it would put the lookups on the path of every numbered order.

**Tests.** `concurrent_event_of_another_bot_with_a_trade_only_key_is_flagged`, `concurrent_event_without_a_bot_is_flagged` and `own_event_of_a_bot_is_not_flagged_if_a_removal_splits_its_records`.
