# A price on the new tick grid was rejected

Found by a model-run test of FIX. An order directly after the receipt of a tick change was rejected as off the old grid, and [that rejection is final](fix-rejected-order-executes-on-repeat.md).

**Cause.** The check used the cached listing, which can be a second old.

**Fix.** Before it rejects an order as invalid, the gateway reads its shard's listings and checks again. The account's waiting orders share that read.

**Cost.** An invalid order delays its client's later requests in that shard by one read.

**Test.** "a price is checked against the current tick size" in `listings.test.js`.
