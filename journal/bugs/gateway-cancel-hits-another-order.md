# A cancellation hit another gateway's order

Found by a model-run test of the gateway and a model-run check of client records under faults. With two gateways and no fault, a pipelined cancellation or replace changed a different order.

**Cause.** Both gateways took one number. The loser was renumbered, and its cancellation was not.

**Fix.** The cancellation depends on its order's event, and is rebuilt with it. See [the design](../gateway-request-queues.md) for the options and the cost.

**Test.** "a pipelined cancellation follows its order when another gateway uses its number" in `call_order.test.js` stops both gateways' clocks at one time, and fails on 0.2.0. Load alone did not always cause a collision.
