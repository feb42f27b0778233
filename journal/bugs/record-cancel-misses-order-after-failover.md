# A cancellation missed its order after a failover

Found by a model-run check of client records under faults. An order was repeated and cancelled on a second gateway, and stayed open.

**Cause.** The cancellation named the number of the repetition, which the shard skipped as a duplicate.

**Fix.** It is skipped too, and rebuilt with the number from the feed. See [the design](../gateway-request-queues.md) for the options and the cost.

**Test.** `call_order.test.js`.
