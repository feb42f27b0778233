# Reads of a listed pair got `unknown_pair`

Found by a model-run test of the gateway. After a restart, a pair that was listed after genesis had no book, orders, fills or subscriptions until the first health probe, or throughout a stall.

**Cause.** Reads took a miss in [the cached directory](gateway-restart-uses-genesis-listing.md) as proof.

**Fix.** All reads resolve a name through `MarketData::find_pair`. On a miss, it reads every shard's listings. For an anonymous reader, it waits for each shard's first probe instead, and so does the list of all tickers.
If a shard has not answered, the result is `unavailable`.

**Cost.** A token's request for an unknown pair causes one read per shard, and waits for its timeout while one stalls. `unsubscribe` no longer checks the pair.

**Test.** "a restarted gateway waits for the current listings" in `listings.test.js`.
