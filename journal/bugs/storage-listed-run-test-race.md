# A test of archived index runs failed under load

Found by CI. In `index_searches_a_listed_run`, `search_key` returned `None`.

**Cause.** The archive thread compared the local listings with only those objects that a node would archive. The test lists small
runs, which a node keeps local, so the thread declared them lost if it ran before the search. No node writes such a listing.

**Fix.** The comparison uses every object of the archive.

**Test.** `qcx-archive`: the same test, which now lets the thread finish its comparison first.
