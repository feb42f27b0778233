# One account's large requests stalled a group

**Found** by a model-run test, in which one account sent each node different requests of 32 KB, within its rate limit. Another account's orders waited 3 to 10 s, and once 35 s.

**Cause.** The backlog counted events, so the sender was not shed. Each pool filled with 64 MiB that no peer had. A full pool refused every sender and paused the fetches, so the requests moved only with proposals, whose views timed out.

**Fix.** [Each account's large requests have a limit](../limits-in-bytes.md#large-requests) in the pool, and shedding counts the pool's bytes. In three runs, the longest wait was 0.3, 0.3 and 0.6 s.

**Cost.** During a stall, an account that sends batches is refused as `overloaded` from 4 MiB on, and the SDK retries.

**Tests.** `large_requests_of_few_accounts_neither_fill_the_pool_nor_exclude_others` and `bytes_cause_shedding_before_ordering_is_full_whatever_the_event_count`.
