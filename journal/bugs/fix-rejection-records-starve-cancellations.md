# The records of rejected FIX orders made valid cancellations expire

**Found** by a model-run test of [the fix that records every rejection](fix-rejection-in-burst-executes.md). At an `account_limit` of 100/s, 5,000 invalid orders made 99 of 100 later cancellations expire.

**Cause.** A node admits a batch only if the account has a token for each of its events. The records have one event each, and took every token as it appeared.

**Fix.** The gateway sends a shard no further record while one of the account's batches there has been in flight for 250 ms. With several queues, this [can starve the records](gateway-delayed-batches-starve-refusals.md) in turn.

**Cost.** Refusals take longer while the shard throttles the account. Records for another shard of the same nodes do not pause, because a stalled shard would then delay the refusals of all others.

**Test.** "the records of rejected FIX orders starve no batch of cancellations" in `throttled_calls.test.js`.
