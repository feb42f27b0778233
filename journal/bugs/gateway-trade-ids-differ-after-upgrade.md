# A trade of 0.1.0 had two IDs

Found by a model-run test of the gateway. The fills and the public trades named it differently.

**Cause.** The market feed of rules version 1 has no trade IDs, and the gateway made one from the feed position.

**Fix.** Such a public trade has a null `trade_id`. The real ID needs the taker's sequence number, which only the two
accounts' private feeds hold.

**Test.** "the unreported fill of a pruned order of release 0.1.0 reaches its client" in `upgrade.test.js`.
