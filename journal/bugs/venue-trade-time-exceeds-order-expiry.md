# A fill's certified time is after its order's expiry

**Found** by a model-run test of the engine, and again in a model-run record of the clients, where the difference was 109 ms. **It is open.**

**Cause.** Matching uses the block's time, at which the order was live. The results of a batch with much work [appear in a later header](../../docs/architecture.md), up to 1 s after their block, and a receipt has only that header's time.

**Failed attempt.** With `MAX_LAG` set to 0, every result has its own block's time, and the fill in the test below precedes the expiry. But each header then waits for the group's slowest shard:
`mass_cancel_delays_only_its_own_shard_and_only_under_rules_version_2` and `header_does_not_wait_for_the_job_of_a_lagging_shard` failed. One account could delay all other shards' receipts, so it was undone.

**Not built.** Ending a lag only for a fill near its order's expiry gives any account the same power. A record with the block's time would be exact, but needs a new rules version,
and released clients could not decode the updates that have it.

No change outside the rules can help. Replicas must reproduce every stored header, so a rules version fixes which header holds a result, and that header's time. Neither the header nor the update names the block that caused the fill,
so two runs that match it in different blocks of one lag can give the same update, and a verifier cannot compute the earlier time.

**Test.** `known_issue_receipt_time_of_a_fill_exceeds_the_expiry_of_its_order`.
