# A stalled shard stopped a FIX session for all shards

Found by a model-run test of the gateway. A session sent 2,000 orders per second to a stalled shard. Once 32,768 of them were Pending New, its cancellation
in a healthy shard was not read until the stall ended, and that order traded.

**Cause.** A Pending request counted as unanswered until its final report, which needs its shard.

**Fix.** A request counts only until its first answer. The account's limit of 100,000 waiting refusals bounds the Pending ones.

| other option | why not |
| --- | --- |
| Apply the limit of 16,384 refusals to expired requests | A stall with fewer orders would lose final reports that it had before. |
| Count no request that waits for the venue | One session could reach the 100,000 pending requests at which all clients of its account are refused. |

**Cost.** Beyond 100,000 waiting refusals, an expired request [gets no final report](fix-flood-stays-pending.md) until it is repeated.

**Still open.** A session that sends 32,768 requests to a stalled shard within one timeout is not read until they are Pending. The test
"known issue: a burst for a stalled shard delays no cancellation in another" sends 40,000, and passed with 32,000.

**Test.** "the connection is still read" in `fix_backlog.test.js`.
