# A long chaos run timed out during a backfill

**Found** by a 30-minute chaos run. After 14 minutes an erased node needed 95 s to vote, and the run injected no further fault. The node had fetched 334,000 batches in that time, and then served.

**Cause.** The run had two limits: 60 s until a node votes, and then 60 s without progress in its backfill, whose duration grows with the history.
[The fix of K13](storage-four-disk-replacements-lose-outcomes.md) moved the backfill before the vote, and so under the first limit. No implementation meets a fixed limit for every length of history.

**Fix.** Each wait has 60 s. After `wipe`, `rollback` and `corrupt`, and before `/ready`, it has 1 ms for each backfilled batch if that is more, up to the length of the history when the wait began.
A node that fetches nothing has 60 s, as before, and so does one whose backfill stops. The wait for `/ready`, which had no upper bound, now has one.

**First attempt.** Both waits shared only the limit on progress. A model-run review found that less strict: any change of the counter was progress, so a very slow or endlessly repeated
backfill would hang the run instead of failing it. It also tolerated a failed status request before an erasure, which is an error again.

**Second attempt.** The allowance was added to the 60 s, after every fault. A second model-run review found that less strict too, and specified the present rule.
A third found it equal for the seven other faults and up to 60,000 batches, but still looser for `rollback` and `corrupt`, whose allowance covers the whole history, and for a `wipe` of up to about 210,000 batches.

**Cost.** None in the product. The run shows the cost of K13's fix: on a busy machine, a replaced disk without an archive was out of the quorum for 4 to 11% of the history's age.

**Test.** The unit tests of `recovery_deadline.rs`, and the [long chaos run](../long-runs.md). The run in CI is too short for such a backfill.
