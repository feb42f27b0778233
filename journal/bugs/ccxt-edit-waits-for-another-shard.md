# A CCXT edit that needed no funds waited for another shard

**Found** by a model-run test of the connectors. With fees, lowering a bid failed after 31 s while shard 0 stalled.

**Cause.** The funding ignored the fee that the target had reserved, so it nearly always read all shards.

**Fix.** It moves nothing if that fee covers the shortfall. A first attempt charged only the added value's fee, and failed the existing test: a resting order
reserves the account's maker rate, and its replacement the higher rate of the pair.

**Cost.** One more read in the own shard. If the maker rate has risen since the placement, such an edit can lack the difference.

**Test.** `test_edit_moves_only_the_funds_that_it_lacks`.
