# Equal expiries reveal a sealed order's shard (open)

**Found** by a model-run test. A gateway's client sent an order every 25 ms, with answers after 80 ms. From its own node's input, one operator named the shard of 84 and of 100 of 300 sealed orders, all correctly. The Python client revealed none.

**Cause.** `SharedDeadlines` rounds a deadline to an earlier one of the same pipeline, and each shard has its own. With a timeout of about 3 s, as the gateway's batches have, that deadline is the request's visible expiry.
So an order shares its expiry with an earlier one of its shard, which the operator has executed.

**Not built.** Share the deadlines between an account's pipelines, or round them to a fixed grid. Either changes when requests expire in a backlog, so it needs the partition tests and the seed sweeps.

**Test.** `expiries_reveal_which_orders_share_a_shard` is expected to fail.
