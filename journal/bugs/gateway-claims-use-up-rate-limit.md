Superseded by [order-ids-per-shard.md](../order-ids-per-shard.md).

# Claims use up the account's rate limit (open)

**Found** by a model-run test of the gateway. With `account_limit` at 50/s and a burst of 50, one of 2,000 orders outside the home shard was accepted.
The others got `not_executed` or `unknown`. Of 600 orders sent 1 ms apart, 13 were accepted; of 600 sent at once in the home shard, 592. The default limit is 500,000/s.

**Cause.** The gateway requests a claim for every queued order at once, and keeps 1,024 in flight. A node has one token bucket for an account in all of its shards.
The claims of later orders therefore take the tokens that the earlier orders need, until both expire.

**Failed attempt.** A build requested claims only for the first N calls of a shard's queue. Each figure is one run of a debug build on a shared machine.

| N | accepted of 600 orders, 1 ms apart, at 50/s | 5,000 orders at the default limit |
| --- | --- | --- |
| unlimited | 13 | 0.37 s |
| 256 | 31 | not measured |
| 32 | 246 | 1.05 s |

N = 32 passes the test, but limits every client outside its home shard to 32 requests with IDs per round trip, cancellations included. With 50 ms per round trip,
that would be 640 per second, so bursts that succeed at the default limit would expire. N has to shrink only when the nodes refuse requests, and the SDK's results
do not show the refusals that it retries.

A second build started each queue at N = 32, and added one for each call that it sent. Each figure is again one run, at 50/s.

| N | accepted of 2,000 orders at once | accepted of 1,500 orders, 20 ms apart |
| --- | --- | --- |
| unlimited | 4 | 486 |
| 32, growing | 132 | 358 |

It passes the test, but accepted fewer orders in a lasting overload. It also adds round trips to every burst of more than 32 requests at the default limit, cancellations included, so it was dropped.

**Workaround.** Pace requests with IDs outside the home shard below half of `account_limit`.

**Cost.** None, because nothing has changed.

**Test.** "known issue: claims leave a part of the account's rate limit to their orders" in `rate_limit.test.js`.
