# A `read_only` client's backlog blocked its account's cancellations

**Found** by a model-run test of [an earlier fix](gateway-read-only-denies-executed-request.md). A `read_only` client sent 104,000 orders for a stalled shard. Another client then got 429 for its cancellations in a healthy one.

**Cause.** Each refusal waits for a read of its shard, and no rate limit applied before it. The waiting refusals counted towards the account's limit on pending requests.

**Fix.** No refusal counts towards that limit, and `forbidden` has the same bound of 1,024 as `overloaded`.

**Cost.** Beyond that bound, the answer is `unknown` instead of 403.

**Test.** "a read_only client has at most 1,024 waiting refusals" in `order_ids.test.js`.
