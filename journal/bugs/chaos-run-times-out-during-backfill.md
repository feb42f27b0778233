# A long chaos run timed out during a backfill

**Found** by a 30-minute chaos run. After 14 minutes an erased node needed 95 s to vote, and the run injected no further fault. The node had fetched 334,000 batches in that time, and then served.

**Cause.** The run had two limits: 60 s until a node votes, and then 60 s without progress in its backfill, whose duration grows with the history.
[The fix of K13](storage-four-disk-replacements-lose-outcomes.md) moved the backfill before the vote, and so under the first limit. No implementation meets a fixed limit for every length of history.

**Fix.** Both waits share the limit on progress. A node that fetches nothing still has 60 s.

A model-run review found the change justified, but **less strict**. Any change of the counter is progress, so a very slow or endlessly repeated backfill would hang the run instead of failing it.
A failed status request before an erasure is now also tolerated for 60 s. A limit in proportion to the history would be tighter.

**Cost.** None in the product. The run shows the cost of K13's fix: on a busy machine, a replaced disk without an archive was out of the quorum for 4 to 11% of the history's age.

**Test.** The [long chaos run](../long-runs.md). The run in CI is too short for such a backfill.
