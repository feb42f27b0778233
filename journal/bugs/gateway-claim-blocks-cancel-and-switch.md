# A stalled home shard blocked cancellations

Found by a model-run test of the fix of [K1](k1-id-executes-in-two-shards.md). While the home shard stalled, a REST cancellation for a healthy shard waited 9 s behind an order.
A cancellation with an ID, which includes every one over FIX, did not execute at all.

**Cause.** It waited for its own claim, or for that of an earlier call in its queue.

**Fix.** REST requests without an ID have their own queue. When a cancellation has waited 200 ms, the gateway reads its shard, the home shard and its shard again. If only the
home shard gives no answer within 1 s, the calls that block the cancellation are [refused](gateway-repeat-crosses-refusal.md), which keeps the call order, and it is sent without a claim.
The same check refuses a call whose unknown target only the home shard could resolve, which blocked all later calls of its queue. A mass cancel after a restart [still waits](gateway-mass-cancel-repeats-in-home-shard-stall.md).
A model-run test of this fix executed a cancellation whose refusal only the stalled home shard had. That record precedes the target's claim, so the gateway now skips a claim only if it has read the target's.

**Cost.** Its own shard still executes it once. But if the client has also used its ID for a different request in another shard, both can execute, instead of one getting a conflict.
Each repetition returns its own outcome. So K1 stays closed for orders, replaces, withdrawals and transfers: at most one of those executes for an ID, and no request executes twice.
The only additional execution is a cancellation, reduction or switch setting that the client asked for.

**Open: orders still wait.** A gateway that cannot reach a shard cannot know whether that shard has executed an ID. So for any ID, at most one of two separated shards may accept it.
A build that sent all requests without waiting for their claims executed one ID twice in "of two concurrent orders with one ID for two shards, one executes".

**Tests.** In `order_ids.test.js`: "cancellations with IDs execute once while the home shard stalls", which failed before,
"known issue: a cancellation with a used ID does not execute while the home shard stalls" and "known issue: a stalled home shard delays no order of another shard".
