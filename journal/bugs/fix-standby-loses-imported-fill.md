# A second gateway never reported the fill of an order of 0.1.0

Found by a model-run test of upgrades. A FIX client that logged on to a standby after the retention period got New, and no fill.

**Cause.** An imported ID follows its order's updates in the feed, so those updates took their client from the stored order. That order was pruned before them.

**Fix.** The imported ID and source have their own record, which is never pruned. A cache that has already read the import needs a rebuild.

**Cost.** One small record for each imported order.

**Test.** "the unreported fill of a pruned order of release 0.1.0 reaches its client" in `upgrade.test.js`.
