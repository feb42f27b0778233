Superseded by [order-ids-per-shard.md](../order-ids-per-shard.md).

# A stalled home shard blocked cancellations, and the first fix skipped their ID check

Found by a model-run test of the fix of [K1](k1-id-executes-in-two-shards.md). While the home shard stalled, a REST cancellation for a healthy shard waited 9 s behind an order.
A cancellation with an ID, which includes every one over FIX, did not execute at all.

**Cause.** It waited for its own claim, or for that of an earlier call in its queue.

**Fix.** REST requests without an ID have their own queue. A cancellation without an ID and a FIX mass cancel of all pairs need no claim. When one has waited 200 ms, the gateway reads its shard,
the home shard and its shard again. If only the home shard gives no answer within 1 s, the calls before the cancellation are [refused](gateway-repeat-crosses-refusal.md), which keeps the call order.
The same check refuses a call whose unknown target only the home shard could resolve, and, since a further test, one whose target waits in another queue.

**Failed attempts.** The first fix also sent a cancellation with an ID without its claim. It then executed although an order in the home shard had used the ID, so two requests succeeded under one ID.
That is removed. A build that sent all requests without their claims failed "of two concurrent orders with one ID for two shards, one executes".

**Why requests with IDs must wait.** Let two gateways get different requests with one ID, for the shards A and B. Suppose that each shard accepts the ID while the other is unreachable.
Cut each gateway off from the other's shard. Each sees exactly what it would see if that shard had stalled, so both requests execute. For each ID, at most one shard can therefore accept it alone.
The client chooses its IDs, so some stall always blocks some requests, unless IDs are unique only within a shard. The argument does not depend on the kind of request.

**Cost.** While the home shard stalls, the account's requests with IDs execute in no shard, including FIX cancellations of one order or pair.

**Tests.** In `home_shard_stall.test.js`: "requests that wait for a stalled home shard delay no cancellation without a claim", "a cancellation with a used ID does not execute while the home shard stalls"
and "known issue: a stalled home shard delays no order of another shard".
