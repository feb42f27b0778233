# The upgrade from 0.1.0 dropped the unreported fill of a pruned order

Found by a model-run test of the FIX interface. The client had been offline for longer than `history_retention_s`.

**Cause.** Release 0.1.0 kept the update for the client, but pruned the order and its request. The import read only
those two, so nothing named the client any more.

**Fix.** The import also takes labels from the stored updates. A directory that 0.2.0 has already imported has moved
past the update, and the fill is then only in the REST history.

**Test.** "the unreported fill of a pruned order of release 0.1.0 reaches its client" in `upgrade.test.js`, with a
directory that the programs of `75ce7b0` wrote.
