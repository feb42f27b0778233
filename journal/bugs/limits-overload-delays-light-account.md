# An overload or a stall delayed a light account by seconds

**Found** by a model-run test. At twice the capacity, an account with 4 orders/s waited 3 to 7 s. After a stall, the first receipts waited for up to 700,000 older events.

**Cause.** The controller measured a queue's age in batches of at most 60 ms, and shed nothing without batches. Only the limits on the memory remained.

**Fix.** [It counts elapsed time, and limits a backlog by the recent drain rate](../time-limit-of-a-backlog.md). After a stall of 12 s, the first receipt came in 1.5 to 2.0 s instead of 2.4 to 2.7. **At twice the capacity, real nodes still miss 2 s.**

**Cost.** A loaded venue refuses orders after about 1.5 s of a stall, and the SDK signs them again.

**Tests.** `twice_the_capacity_delays_no_event_by_two_seconds_at_any_block_rate_and_sender_count`, `backlog_of_a_stall_of_any_length_drains_within_one_and_a_half_seconds` and `stalled_group_refuses_orders_after_a_second_unless_only_this_replica_is_behind`.
The test of a favourable `expires_at` held one backlog for 4 s, which is now a stall. Its backlog now shrinks by one event in each step, and its assertion is unchanged.
