# A pruned ID timed out while a client listed a follower of only the earlier group (K36)

**Found** by reading.

**Cause.** The client [withheld `pruned`](../retention.md) because that follower might have the batch. But it cannot authorize the lookup without the later group, so every attempt timed out.

**Fix.** That rule is removed. `pruned` says that no server which can answer has the outcome. It denies nothing, and a repetition finds the outcome once the follower has both groups.

**Test.** `outcome_that_only_a_follower_keeps_is_found_after_a_move` required the timeout. It now requires `pruned`, and as before the outcome afterwards.
