# The audit failed on a node that caught up after a recovery

Found by a model-run test of the operator's tools. It did not know the new epoch.

**Cause.** That of [the same failure after a key rotation](storage-audit-fails-after-key-rotation.md).

**Fix.** The same.

**Test.** `qcx-replica`, `storage`: `committee_changes_are_stored_before_the_next_batch`.
