# A sealed venue stayed down after a short stall

**Found** by a model-run load test, with two cores per node and 50,000 sealed requests per second. After the quorum had been absent for 6 s, the first receipt took 13 to over 28 s.

**Cause.** Each merge cost time in proportion to all pending requests, and a block was merged several times. So views outlasted their timeout, and failed views kept the horizon at rest.
The pool also filled its 64 MiB before shedding began, which paused the fetches for the peers' logs and refused cancellations as `unavailable`.

**Fix.** [A merge costs what its block holds](../merge-during-a-backlog.md), and runs once. [Shedding counts the pool's bytes](../limits-in-bytes.md).

**Result.** The first receipt now takes [1.2 to 4.8 s](../merge-during-a-backlog.md#under-load), so a stall near the capacity can still miss 2 s.

**Tests.** `block_allocates_for_its_own_requests_and_not_for_the_backlog` and `merge_equals_its_plain_statement`.
