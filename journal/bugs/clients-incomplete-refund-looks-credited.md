# An incomplete refund was reported like a transfer that had been credited

**Found** by a model-run test of transfers. An operator replacement had reached only the destination. It returned the transfer, and the source rejected the refund with `future_transfer_epoch`.
`qcx refund-transfer` exited with 3 and Python raised a plain `QcxError`, as for a credited transfer, while the amount was in neither shard.

**Cause.** The SDK gave the same error for a rejected return and for a rejected credit after it.

**Fix.** Every failure after the return is `RefundIncomplete`, an unknown outcome: exit code 4 and `UnknownOutcomeError`, with the cause.
If the destination is the one that lags, nothing executes, and the command's error now names that cause too.

**Cost.** `ClientError` has another variant.

**Tests.** `refund_that_the_source_rejects_is_incomplete` and its equivalent in Python. They make the source reject the refund through an overflow.
