# Reads of a listed pair got `unknown_pair`

Found by a model-run test of the gateway. After a restart, a pair that was listed after genesis had no book, orders, fills or subscriptions until the first health probe, or throughout a stall.

**Cause.** Reads took a miss in [the cached directory](gateway-restart-uses-genesis-listing.md) as proof.

**Fix.** All reads resolve a name through `MarketData::find_pair`. On a miss, it waits until the pair appears or every shard has answered a later health probe. For an anonymous reader, it waits for each shard's first probe instead, and so does the list of all tickers.
If a shard has not answered, the result is `unavailable`.

**Failed attempt.** The first version read all shards for each miss. In a model-run test with 64 shards, 300 such requests per second made other accounts' reads time out.

**Cost.** `unknown_pair` takes up to about 1 s for a token, or its timeout while a shard stalls. `unsubscribe` no longer checks the pair.

**Tests.** "a restarted gateway waits for the current listings" and "reads of unknown pairs cause no read at the venue" in `listings.test.js`.
