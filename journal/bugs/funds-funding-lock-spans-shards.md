# One shard's funded order held up those of all shards

**Found** by model-run tests of stalls. Behind a stalled shard, a covered order in a healthy one failed after 9.1 s, and another call ended after 16.4 s with a timeout of 10 s. Without a fault, three orders in three shards took 0.9, 1.9 and 3.2 s.

**Cause.** One lock per account and asset spanned all reads and moves, and neither it nor the wait for an earlier order had a deadline.

**Fix.** The lock is gone; [one-balance.md](../one-balance.md#rounds-without-a-lock) has the design. The wait for an earlier order ends at the call's deadline.

**Test.** `order_waits_for_no_funding_of_another_shard_and_leaves_it_its_funds`, `concurrent_orders_of_two_shards_are_rejected_only_when_the_account_is_exhausted`, `wait_for_an_earlier_order_ends_at_the_timeout`.
