# Repeated commands lost their outcomes

Found by a model-run test of the clients. A revocation, an order from before a tick size change and a transfer to a
stopped shard failed when they were repeated with their IDs.

**Cause.** The checks for a new event ran against today's state before the ID was looked up.

**Fix.** Those checks do not apply to an ID that has executed, and an order is compared under every listing of its pair.
With `--id`, an unavailable shard gives exit code 4 instead of 6, unless the shard has proved the ID unused.

**Test.** `repetition_does_not_depend_on_the_tick_size`, `repetition_does_not_depend_on_the_keys` and
`unavailable_shard_does_not_deny_an_executed_id` in `cli/repetitions.rs`.
