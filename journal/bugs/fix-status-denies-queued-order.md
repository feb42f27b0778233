# A status request denied a queued order

Found by a model-run test of FIX. After a restart, the status was Rejected and the order then executed.

**Cause.** Reads did not search the startup queue.

**Fix.** Every queued call is indexed by its ID, and reads as pending.

**Test.** `refusals.test.js` checks the new queues. It passes on 0.2.0, because it does not reach the race with the removed startup queue.
