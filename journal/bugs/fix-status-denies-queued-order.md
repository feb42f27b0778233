# A status request denied a queued order

Found by a model-run test of FIX. After a restart, the status was Rejected and the order then executed.

**Cause.** Reads did not search the startup queue.

**Fix.** Every queued call is indexed by its ID, and reads as pending.

**Cost.** None.

**Test.** "a queued order is not reported as absent after a restart" in `absent_orders.test.js` fails on 0.2.0. The test without a restart covers the new queues.
