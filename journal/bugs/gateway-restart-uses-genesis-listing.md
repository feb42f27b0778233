# A restarted gateway traded on the genesis listings

Found by a model-run test of the gateway. After any earlier change of a tick size, `DELETE /orders?pair=` directly after a restart got `pair_delisted`, and the orders stayed open.
If the gateway started during a stall, valid orders got that rejection too, which used their IDs.

**Cause.** The SDK's directory starts with the genesis file. Requests waited for the account's feed, but only the health probe read the listings.

**Fix.** The task that reads a shard's feed indexes also reads its listings once. Every request and account read waits for that task's first answer, also a request without an ID.

**Cost.** One more read per shard at the start.

**Test.** "a restarted gateway waits for the current listings" in `listings.test.js`.
