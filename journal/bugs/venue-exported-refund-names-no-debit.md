# An exported refund had a `transfer_id` that matched no debit

**Found** by a review of [refunds](k5-transfer-refund.md). Sums were right, but a reconciliation by ID showed a credit without a debit.

**Cause.** A refund's proof is a transfer in the opposite direction, with an index of its own.

**Fix.** Its `transfer_id` is `R<shard>-<sequence>` of the debit's row. The debit's own ID is not in the proof, and the debit may precede the exported range.

**Test.** `a_transfer_to_a_shard_without_the_account_is_refunded_exactly_once`.
