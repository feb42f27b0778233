# A repetition after the retention period lost its outcome

**Found** by a model-run test of the gateway. It answered `expired`, while it still served that request's receipt.

**Cause.** Answers came only from the cache.

**Fix.** The pruned ID keeps its receipt ID. The gateway fetches that update, compares the fingerprint in its tag, and derives the answer with the usual tracker.

**Cost.** The answer to a cancellation, reduction or replace has its fills and receipt but no `order`, whose state would need every update since the order's creation. FIX answers a repetition with the order's current state,
so it still sends a BusinessMessageReject.

**Test.** "each kind of request gets its outcome after the retention period".
