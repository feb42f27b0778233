# Python's search for a pair's name delays its shard

**Found** by a model-run test of the fix that refuses a name with two listings. With another shard paused, a cancellation took 0.95 s instead of 0.04 s. **It is open, and has no test.**

**Cause.** The first use of a name asks every shard for up to 1 s. Meanwhile `_resolver.py` counts the pair's shard as being read, and holds its calls to keep their order.

**No fix was attempted.** The search stays, because an order in the wrong listing is worse. A read need not hold back trading calls.
