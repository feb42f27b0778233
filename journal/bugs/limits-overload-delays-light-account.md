# An overload or a stall delays a light account by seconds

**Found** by a model-run test. At twice the capacity, an account with 4 orders/s waited 3 to 7 s. After a stall, the first receipts waited for up to 700,000 older events.

**Causes.** The controller measures a queue's age in batches of at most 60 ms, and sheds nothing without batches. Busy shards also executed later blocks while the header waited for the others.

**Fix, in part.** The events that a node has admitted have [a limit in time](../time-limit-of-a-backlog.md#the-second-design), and [no shard runs far ahead](../oldest-blocks-first.md). The first receipt after a stall of 4 s took 3.2 to 4.4 s instead of 7.4 to 7.9.

**Still open.** That is over 2 s, and the overload did not improve; see [what stands in the way](../time-limit-of-a-backlog.md#what-stands-in-the-way).

**Tests.** `stalled_group_refuses_a_heavy_sender_and_admits_a_light_one`, and the model in `frontend/overload/tests.rs`, whose last two tests are expected to fail.
