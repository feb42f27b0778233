# A status request denied a queued order

Found by a model-run test of FIX. After a restart, the status was Rejected and the order then executed.

**Cause.** Reads did not search the startup queue.

**Fix.** Every queued call is indexed by its ID, and reads as pending.

**Test.** `refusals.test.js`.
