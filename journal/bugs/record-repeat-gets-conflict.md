# An exact repetition got 409

Found by a model-run check of client records under faults. On a lagging gateway, a repetition conflicted with a different pending request that could never execute.

**Cause.** Pending requests counted as owners of their ID.

**Fix.** Only the feed binds an ID. See [the design](../gateway-request-queues.md) for the options and the cost.

**Test.** `call_order.test.js`.
