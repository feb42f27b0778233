# The repetition of a pruned transfer hid a failed credit

**Found** by reading the code and by a model-run test of the gateway. After `history_retention_s`, a transfer's repetition got 410 `expired` whether the credit
had succeeded, had failed or was impossible after a refund. The client had no reason to repeat it, and the amount stayed in neither shard.

**Cause.** The gateway only logged the failure of a pruned transfer's credit.

**Fix.** A pruned transfer takes the same path as any other, and gets `expired` only once it is credited. A pruned ID has no fingerprint, so the request is compared with
the debit's receipt. A different request, or one whose debit was rejected, gets `expired` and credits nothing.

**Cost.** The repetition gets `unknown` while either shard stalls, or if the client has lost `can_withdraw`.

**Tests.** "a pruned transfer is unknown until it is credited" and "a pruned transfer that has been refunded is rejected" in `funds.test.js`.
