# Claims slowed the feed, and stalled a rebuild

Found by model-run checks of client records after the fix of [K1](k1-id-executes-in-two-shards.md). A gateway with an empty disk served almost nothing for 50 s. The first guess, an overloaded machine, was wrong.

**Cause.** A claim names pair 0. In any other home shard, each update with a claim made the gateway read the listings before it continued.

**Fix.** A carrier needs no listing.

**Test.** `orders::feed::tests`.
