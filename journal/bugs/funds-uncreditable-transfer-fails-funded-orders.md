# A transfer that only the custodians could credit failed every funded order of its destination

**Found** by a model-run test of disaster recoveries. With 1 USD in transit during a recovery or three key rotations, each later order that needed a move failed, although another shard had ample funds.

**Cause.** A round counted the debit as incoming, and returned the failure of its credit as that of the order.

**Fix.** A debit whose credit is rejected, or whose receipt is pruned, no longer counts in that order's later rounds. `future_transfer_epoch` and timeouts still fail the funding, because the amount may yet arrive.

**Cost.** Until the custodians credit it, each funding that needs a move tries that credit once, and takes one more round.

**Test.** `transfer_that_cannot_be_credited_fails_no_payable_order`.
