# An overload or a stall delays a light account by seconds

**Found** by a model-run test. At twice the capacity, an account with 4 orders/s waited 3 to 7 s. After a stall, the first receipts waited for up to 700,000 older events.

**Cause.** The controller measures a queue's age in batches of at most 60 ms, and sheds nothing without batches. Only the limits on the memory remain.

**Still open.** [A limit in time](../time-limit-of-a-backlog.md) shortened the wait after a stall of 12 s from 2.4 to 2.7 s to 1.5 to 2.0 s, and did not fix the overload. It let one faulty operator cause refusals, so it was removed. No test shows this bug yet.
