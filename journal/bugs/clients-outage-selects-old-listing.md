# An outage makes a name resolve to the genesis listing

**Found by** a model-run test of the clients. After a tick change, a cancel-all that started during a partition was rejected
as `pair_delisted`, and the order stayed open.

**Cause.** Python and the command line gave the read of the listing 2 s, and then used the genesis file.

**Fix.** The fallback is removed. `Client::find_pair` reads the listing at every call. Python waits for its first read until
the timeout, and then raises `UnavailableError`.

**Cost.** `find_pair` costs one read. A running Python client still caches the listing for orders, so its first order after a
tick change can get the certified rejection `pair_delisted`.

**Test.** `test_outage_never_selects_the_genesis_listing` in `clients/python/tests/test_listings.py`, and
`qcx/tests/sdk/listings.rs`.
