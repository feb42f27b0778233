# The audit lacked the committee of a stored batch

Found by a model-run test of storage. It reported a violation on an honest node that had caught up after a key rotation.

**Cause.** Only the next log record stored the committee file, and an idle group writes none.

**Fix.** The history stage stores the file too, before it handles any input of the new epoch.

**Test.** `qcx-replica`, `storage`: `committee_changes_are_stored_before_the_next_batch`.
