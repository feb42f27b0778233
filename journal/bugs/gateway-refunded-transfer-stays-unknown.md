# A refunded REST transfer stayed unknown

**Found** by a model-run test of the gateway. After `qcx refund-transfer`, every repetition got `unknown` and the advice to repeat it.

**Cause.** The gateway took every failure of the credit for a temporary one.

**Fix.** `transfer_returned` is final, so the answer is `rejected` with that reason.

**Open.** That fix failed its first test. The shard reports an overflow before it looks for the return, so the answer stays `unknown` while the credit would still overflow.
Another order of those checks would change stored outcomes, and so needs a new rules version.

**Cost.** None. **Tests.** "a repeated transfer that has been refunded is rejected" and "known issue: a refund is reported while the destination cannot take the credit" in `funds.test.js`.
