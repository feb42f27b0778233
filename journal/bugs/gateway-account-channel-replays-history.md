# The account channel replayed a shard's history after an outage

**Found** by a model-run test of the clients. On a gateway that started during a stall, `watch_my_trades` returned five old fills as new.

**Cause.** A subscription started at the index that the gateway had applied, which is 0 for an unread feed.

**Fix.** In a shard that is unread at the subscription, it skips the updates that precede both the subscription's time and the gateway's first read of the
index. That index alone would also skip the updates between the subscription and the read. Delaying the answer would let one shard block all.

**Cost.** A gateway clock that is ahead can skip updates within its error. The result's position stays early, so a client that resumes from it before that
shard's first update still gets the history. Omitting the position would turn that replay into a gap.

**Test.** "an account subscription omits the history of a shard that is read later" in `startup.test.js`.
