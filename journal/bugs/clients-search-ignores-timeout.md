# Python calls that search for a pair time out one after another

**Found by** a model-run test of the clients. With a timeout of 1 s, the twelfth call ended after 12 s.

**Cause.** Each call took a lock without a deadline, and repeated the search.

**Fix.** Waiting calls share their reads, and each has its own timer. An event gets only the rest of the timeout, and so do
the later steps of a read or a transfer.

**Test.** `test_outage_never_selects_the_genesis_listing` in `clients/python/tests/test_listings.py`.
