# An archive outage counted as lost history

Found by a model-run test of the archive. While all three peers' archives failed, a replaced disk marked its gap as permanent and voted.

**Cause.** A peer answered a failed read like an absent batch.

**Fix.** It sends no answer.

**Cost.** The requester waits 2 s before it asks the next peer.

**Test.** `failed_read_is_not_answered_as_an_absent_batch`.
