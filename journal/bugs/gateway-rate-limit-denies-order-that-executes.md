# `overloaded` preceded another gateway's attempt

Found by a model-run test of the gateway. A rate-limited repetition got 429, and the first attempt then executed.

**Cause.** The feed cannot show an attempt that is still in flight.

**Fix.** The 429 is held until the request's deadline. See [the design](../gateway-request-queues.md) for the options and the cost.

**Test.** `refusals.test.js`.
