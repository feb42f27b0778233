# A cancellation hit another gateway's order

Found by a model-run test of the gateway and a model-run check of client records under faults. With two gateways and no fault, a pipelined cancellation or replace changed a different order.

**Cause.** Both gateways took one number. The loser was renumbered, and its cancellation was not.

**Fix.** The cancellation depends on its order's event, and is rebuilt with it. See [the design](../gateway-request-queues.md) for the options and the cost.

**Test.** `call_order.test.js`. Its test of a lagging gateway always shows the stale target; the one with two loaded gateways needs a collision, and passed once on 0.2.0.
