# Later requests passed a cancellation with an unknown target

Found by a model-run test of the gateway and a model-run check of client records under faults. An order lacked the escrow that the cancellation before it frees. A cancellation also removed an order that was placed after it.

**Cause.** The cancellation waited for the feed in a task of its own.

**Fix.** It waits at the front of its client's queue, which delays later requests by one read. See [the design](../gateway-request-queues.md) for the options and the cost.

**Test.** `call_order.test.js`.
