# A change of the tick size switched the dynamic band off

**Found** by a model-run test of price protection. After a trade at 100 and `set-tick-size`, which empties the book, a market sell filled at 0.1. That price became the reference, so a bid at 100 was rejected.

**Cause.** The new pair ID inherited the band's settings, but not its prices. A pair without a trade takes the best opposite price as its reference. The reference matcher had the same omission, so the comparison could not show it.

**Fix.** Under rules version 6, the last price, its time and the ten closing prices are converted to the new tick size, rounded down to at least one tick. `would_trigger` uses the same last price.

**Cost.** None. Before version 6, put the pair into `post_only` until its book has refilled.

**Left.** Shards record no prices before rules version 5, so a band that is set directly after that activation starts like that of a new pair.

**Tests.** `change_of_the_tick_size_keeps_the_band_from_rules_version_6`, and the random comparison with the reference matcher. `market_feed_has_each_status_of_one_block` had asserted the missing band, and now asserts the converted one.
