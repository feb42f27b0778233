# A cancellation passed the repetition of its order

Found by a model-run test of the gateway. After `unknown`, a repeated order rested although its cancellation followed on the same connection.

**Cause.** The repetition was resent outside the SDK's chain.

**Fix.** A repetition is queued like any call. See [the design](../gateway-request-queues.md) for the options and the cost.

**Test.** `call_order.test.js`.
