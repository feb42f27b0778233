Superseded by [order-ids-per-shard.md](../order-ids-per-shard.md).

# A `read_only` client made the gateway record a refusal

**Found** by a model-run test of [an earlier fix](gateway-read-only-denies-executed-request.md). An order with an ID that FIX had refused in another shard got `not_executed` instead of 403, and added an event to its shard.

**Cause.** The check for an earlier refusal preceded that of the permission, and every `not_executed` is recorded.

**Fix.** The [permissions come first](gateway-withdrawal-permission-denies-executed-debit.md).

**Cost.** None. **Test.** "a read_only client records no refusal" in `order_ids.test.js`.
