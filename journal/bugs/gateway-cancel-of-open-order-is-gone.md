# An open order was reported as expired

Found by a model-run test of the gateway. A cancellation got 410 for an order with a low number that the gateway had not read yet.

**Cause.** `expired` was answered from the cache alone.

**Fix.** It is confirmed by a read of the feed, like `unknown_order`.

**Cost.** One round trip before that answer.

**Test.** `absent_orders.test.js`.
