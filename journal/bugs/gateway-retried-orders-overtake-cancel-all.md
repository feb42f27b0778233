# Orders executed after a later cancel-all

Found by a model-run test of the gateway and a model-run check of client records under faults. After a stall of one of two gateways, `cancel_all_orders` succeeded and the earlier orders then rested.

**Cause.** The shard skipped the orders for their stale tag count, and executed the untagged cancellation.

**Fix.** A skip also skips the rest of the batch. See [the design](../gateway-request-queues.md) for the options and the cost.

**Test.** `call_order.test.js`.
