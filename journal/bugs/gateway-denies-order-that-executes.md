# `not_executed` preceded another gateway's attempt

Found by a model-run test of the gateway and a model-run check of client records under faults. An order sent to gateways A, B and A was denied and then executed.

**Cause.** The third attempt shared the first one's deadline.

**Fix.** Each attempt has its own deadline. See [the design](../gateway-request-queues.md) for the options and the cost.

**Test.** `refusals.test.js`.
