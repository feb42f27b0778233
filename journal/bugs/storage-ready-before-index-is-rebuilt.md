# A node was ready before it could search its archive

Found by a model-run test of storage and archives. After four disk replacements, an old order had no outcome for a while.

**Cause.** Readiness ignored the index.

**Fix.** `/ready` fails while a stored batch is not indexed. So a new disk, or a restart, is ready later.

**Test.** `qcx-replica`, `storage`: `status_shows_that_the_index_lacks_stored_batches`.
