# A replaced disk sometimes voted before its backfill

Found by a model-run test of the [fix for K13](storage-four-disk-replacements-lose-outcomes.md). With a short history, about every third
start on an empty disk voted and served with most batches missing.

**Cause.** Fetched blocks raced the checkpoint download. Execution skipped to the checkpoint, which left a gap in history. Ordering had
already committed those blocks, so it ignored the checkpoint and awaited no backfill.

**Fix.** Ordering records the height of every downloaded checkpoint, compares it with the height that history has reported, and also waits
during a download. The order of those inputs no longer matters.

**Remains.** From reading: a replica that catches up by blocks can begin to vote before ordering learns of a download. `/ready` still
fails while a batch is missing.

**Cost.** The group tolerates no further fault until the backfill ends.

**Test.** `qcx-replica`: `backfill_is_awaited_in_any_order_of_blocks_checkpoint_and_report`.
