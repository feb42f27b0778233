# Throttled orders survived their cancellations

Found by a model-run test of the gateway. Under the nodes' rate limit, hundreds of cancellations were rejected before their orders executed.

**Cause.** A tagged cancellation passed the throttled orders and made their tag count stale, so they were renumbered.

**Fix.** Nothing passes within a client's queue, and a stale event is resent in its position. See [the design](../gateway-request-queues.md) for the options and the cost.

**Test.** The stale tag count in `call_order.test.js`.
