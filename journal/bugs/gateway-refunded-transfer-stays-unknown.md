# A refunded REST transfer stayed unknown

**Found** by a model-run test of the gateway. After `qcx refund-transfer`, every repetition got `unknown` and the advice to repeat it.

**Cause.** The gateway took every failure of the credit for a temporary one.

**Fix.** `transfer_returned` is final, so the answer is `rejected` with that reason.

That fix failed its first test. The shard reports an overflow before it looks for the return, so the answer stayed `unknown` while the credit would still overflow.
Another order of those checks would change stored outcomes, and so needs a new rules version.

**Second fix.** The account's feeds have the return and the refund, and both state the debit's sequence number. The cache records it, and the gateway looks it up after any failure of the credit.

**Cost.** A read of both shards after a failed credit. A cache has no record of the refunds that an earlier build has read, so those [depend on the shard's answer](gateway-old-cache-hides-refund.md) until it is rebuilt.

**Tests.** "a repeated transfer that has been refunded is rejected" and "a refund is reported while the destination cannot take the credit" in `funds.test.js`.
