# A retention height of the lost batches released the history after a recovery

**Found** by a model-run test of the operator's tools. The source continued at height 23, adopted the lost approval of height 450, and `qcx prune --delete` deleted later fills.

**Cause.** A moved shard keeps the approvals that it has executed, and the added group passed all of them to its source.

**Fix.** It passes on only heights above those of its final states. A source that has kept the move has the others in its frozen shards.

| option | result |
| --- | --- |
| The source ignores such heights while it runs a shard | The height returns once its last shard has moved. |
| An anchor removes a shard's approvals for other groups | It needs a rules version, and every recovery would lose valid approvals. |

**Cost.** If a group without shards has lost an approval, only a higher height replaces it.

**Test.** `retention_height_of_the_lost_batches_releases_no_batch_of_the_new_chain`.

## The same loss through an emptied group

**Found** by a model-run test of that fix. A group without shards gets its approvals from an added group, which executes them itself, so the filter passed them. A recovery then returned a shard to the group, and `qcx prune --delete` deleted its later fills.

**Cause.** An approval names a group and a height, but no chain.

**Fix.** A source limits each relayed height to the first one that a recovery of `recoveries.toml` has abandoned. Every batch below it is the same in all chains.

| option | result |
| --- | --- |
| Ignore relayed heights while a shard runs | Rejected by analysis. The operators wanted that group empty, so they move the shard again, and the height returns. |
| Record each approval's epoch in the shard, and relay only those since the latest recovery | Exact, and would replace both rules. Not built: it needs a rules version, and a restart must not relay from a checkpoint that precedes the anchor. |

**Cost.** A group that is emptied after a recovery keeps the batches since then, unless they were released before its last move. That is a known issue.
If 0.4.0 has already pruned such batches, a replaced disk of that group does not learn their retention height. A group that lost every batch and is used again under its ID has no limit.

**Tests.** `retention_height_of_an_emptied_group_releases_no_batch_of_the_new_chain`, and `emptied_group_keeps_the_batches_since_its_first_recovery`, which is expected to fail.
