# A waiting claim blocked cancellations

Found by a model-run test of the fix of [K1](k1-id-executes-in-two-shards.md). While the home shard stalled, a REST cancellation for a healthy shard waited 9 s behind an order.

**Cause.** All REST requests of a client shared one queue.

**Fix.** Those without an ID have their own. On a WebSocket, call order still makes them wait.

**Test.** `order_ids.test.js`.
