# CCXT returned fills twice after a failover

**Found** by a check of clients' records: 37 of 98 fills came twice.

**Cause.** After a change of `urls["api"]`, the connection to the first gateway stayed open, and both fed the same buffers.

**Fix.** An update is dropped unless its `feed_index` exceeds that of the last one applied. Closing the old connection instead would lose the updates of the gateway that is ahead.

**Test.** `test_update_from_two_gateways_is_returned_once`.
