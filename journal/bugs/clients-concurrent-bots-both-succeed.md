# Two bots with the same event in flight both succeeded

**Found** by reading the fix for [bot conflicts](clients-bot-conflict-undetected.md), and reproduced against scripted replicas. It needs one number and the same content from two programs at once.

**Cause.** For a trade-only key, the `bot` record and the outcome had different recipients, and so were in different leaves. The second bot took the outcome's leaf for its own.

**Fix.** Under rules version 3, both records have the outcome's recipients, and share a leaf.

**Still open.** The leaf shows no bot if the event that executed had none, or if a removal or the size limit splits the two records. The client cannot tell those cases apart without the previous leaf,
which costs a lookup for each such event and needs the read scope. A bot in the executed record would settle it, but no released client could decode that record.

**Tests.** `concurrent_event_of_another_bot_with_a_trade_only_key_is_flagged` and `known_issue_concurrent_event_without_a_bot_confirms_that_of_a_bot`.
