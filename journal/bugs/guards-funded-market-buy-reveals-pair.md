# A funded market buy named its pair before its sealed request

**Found** by a model-run test of sealing. An operator that only watched its node bought the best ask before 20 of 20 orders.

**Cause.** Funding priced the order from an unsealed read of that pair's book.

**Fix.** On a sealed venue, the order is first priced at the upper edge of its dynamic band, from the catalog that every funded order reads. If the shard's escrow covers that, its reads equal those of a funded limit order. Otherwise it reads the books of all pairs of the shard. That still shows that a market buy is coming, and hides nothing in a shard with one pair. Reading the books for every funded order would hide the type too, at up to 2,000 levels per pair and order. Sending the order first would open it before its funding.

**Cost.** On a sealed venue, one read per pair of the shard for each batch of market buys that the band does not cover.

**Test.** `reads_of_a_sealed_market_buy_do_not_depend_on_its_pair`, `band_prices_a_sealed_market_buy_without_a_read`.
