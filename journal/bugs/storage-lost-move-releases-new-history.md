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
