# A repeated transfer implied that an interrupted refund was complete

Found by a model-run test of the gateway. `qcx refund-transfer` was killed after the return. A repetition of the REST transfer said that the source refunds it, while the amount stayed in neither shard.

**Cause.** The gateway passed on the destination's rejection, which proves the return but not the refund.

**Fix.** The message says that repeating `qcx refund-transfer` completes an interrupted refund, as the CLI's does. `rejected` is correct, because the transfer can never be credited.
The gateway neither checks nor completes the refund.

**Cost.** None.

**Test.** "a repeated transfer that has been refunded is rejected" in `funds.test.js`.
