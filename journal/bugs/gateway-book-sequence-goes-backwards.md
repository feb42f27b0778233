# A book's sequence decreased between gateways

Found by a model-run test of the gateway. The same book had 21 on a new gateway, and then 1 on an older one.

**Cause.** The value was the shard's feed index after a snapshot, but the pair's last change afterwards.

**Fix.** It is always the feed index that the book has reached.

**Test.** "a book's sequence does not decrease from one gateway to another" in `streams.test.js`.
