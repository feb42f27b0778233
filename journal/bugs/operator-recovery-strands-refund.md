# No command completed a refund after a recovery

Found by a model-run test of the operator's tools. The debit and its return survived, and the refund's credit did not. Two seat changes have the same effect.

**Cause.** A repeated refund returns the transfer again, which needs current signers. The custodians could credit the earlier return, but no command gave its receipt.

**Fix.** `qcx refund-transfer --save-return` finds that receipt in the destination's feed, and the error names it. Accepting retired signers for a
returned debit was rejected: the shard keeps only its sequence number, so retired keys could forge a larger amount.

**Cost.** The account must be registered in the destination, and the custodians must approve.

**Test.** `refund_whose_credit_is_lost_completes_exactly_once`. `recovery_with_a_refunded_transfer_creates_no_funds` covers a lost debit and a lost return (R6), and found no bug.
