# An overload revealed a sealed order's shard

**Found** by a model-run attack on the sealing design, and repeated by a model-run test of the guards: 4,000 accounts overloaded shard 0, and a trader of shard 1 then sent its shard in the clear.

**Cause.** Admission spares the requests of shards that keep up. It counted a sealed request as one for the slowest shard, so the nodes refused the trader, whose SDK then declared the shard to get through.

**Fix.** The SDK never declares a shard. Admission instead uses what every operator knows after a commit: a sealed request counts as one for the slowest shard to which its account's own keys have sent requests, until no shard has had a delay for 10 s.

**Cost.** An account that trades in the overloaded shard is shed in the group's other shards too, at the same rate limit. No design avoids that, because a node that could tell those requests apart would know their shard.
Each account also gets one burst into a slow shard before it is attributed, which the limits on the backlog's memory still bound. While a shard is delayed, each frontend does one or two map lookups per sealed request of that shard.

**Rejected.** Counting every request that names the account: a model-run review showed that a stranger could then get it shed. An expiry for each account: many accounts could take turns and never be shed. Only removing the declaration: one hot shard would get the whole group shed.

**Test.** `slow_shard_sheds_only_the_sealed_orders_of_its_own_senders`, `class_is_shown_only_for_a_while_after_two_operators_have_shed_a_request`.
