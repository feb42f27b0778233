# Subscribers lost the trades after a tick size change

Found by a model-run test of the gateway. Of 150 trades, a subscriber that was not behind received a snapshot of the
last 100.

**Cause.** The book followed a pair ID. When a health probe found the new listing, the book restarted from a snapshot
and skipped the updates between.

**Fix.** The book follows the name. An update with an unknown pair makes it read the listings, and a new listing of its
name continues as an empty book. The restart on probes is gone.

**Test.** "trades continue without a gap across a change of the tick size" in `streams.test.js`.
