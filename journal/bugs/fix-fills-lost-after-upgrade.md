# A new gateway skipped the fills of orders from 0.1.0

Found by a model-run test of the FIX interface. A client logged on to a gateway with an empty disk after the upgrade,
and got no report of an earlier fill.

**Cause.** The label that names the order's FIX client is published at the upgrade, so it follows the fill in the feed.
The session saw the fill first, found no client, and moved past it.

**Fix.** An update with an unlabelled order waits until the gateway has read the shard's feed to the index that it had
at the start, and is then loaded again with its labels.

**Cost.** After a start with an empty disk, such reports wait for the whole feed.

**Test.** "the unreported fill of a pruned order of release 0.1.0 reaches its client" in `upgrade.test.js`, second half.
