# The list of tickers waited for a shard that had just stalled

**Found** by a model-run test of the connectors. It took the request timeout until the health probe noticed the stall.

**Cause.** Since tickers are no older than their request, the list needs each shard's answer.

**Fix.** A shard that answers over 2 s after the first one is listed as unavailable. A timeout from the request's start would also fail on a slow link.

**Cost.** The list still takes 2 s at the start of a stall.

**Test.** "the list of tickers does not wait for a shard that has just stalled" in `shard_stall.test.js`.
