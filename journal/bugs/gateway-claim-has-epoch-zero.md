Superseded by [order-ids-per-shard.md](../order-ids-per-shard.md).

# A claim stated recovery epoch 0

**Found** by a model-run test of the [standalone tags](gateway-claim-looks-like-execution.md). A gateway restarted during an outage after a disaster recovery. Its first claim got a lost update's receipt ID, so a lost cursor was accepted.

**Cause.** The epoch defaulted to 0 until it was read. That window looked negligible, but an outage extends it.

**Fix.** Claims and refusal records wait for the read.

**Cost.** None beyond that one read. **Test.** "the claim of a gateway that starts during an outage has the recovery epoch" in `recovery.test.js`.
