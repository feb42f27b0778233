# Python refuses a price on the new grid

**Found by** a model-run test of the clients. After a change to a finer tick size, a client without orders raised
`ValueError` for every new price.

**Cause.** Only a rejection by the shard refreshed the cached listing, and the price was refused before anything was sent.

**Fix.** A call that fails against the cached listing is tried again after a new read, and keeps its position in call order.
`get_market` always reads.

**Cost.** An invalid price costs one read, for which the client's later calls in that shard wait.

**Test.** `test_price_on_a_new_grid_is_accepted_in_call_order` in `clients/python/tests/test_listings.py`.
