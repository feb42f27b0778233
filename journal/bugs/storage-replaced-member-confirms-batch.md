# A replaced member's answer still confirmed a backfilled batch

Found by a model-run review of [the backfill below a gap](storage-backfill-stops-at-permanent-gap.md), and shown on the history stage, not on processes. A faulty member sent a batch that it had forged with retired keys, and was replaced.
A faulty member of the next committee sent the same batch, and the replica stored it.

**Cause.** Two equal answers prove a batch only if both are from one committee. The first one outlived its sender's seat.

**Fix.** A new epoch discards the unconfirmed digests and the open requests.

**Cost.** A few requests are repeated after a committee change.

**Test.** `qcx-replica`, `storage`: `digest_of_a_replaced_member_confirms_no_batch`.
