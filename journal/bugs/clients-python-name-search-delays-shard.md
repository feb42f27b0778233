Superseded by [name shards](../pair-name-shards.md).

# Python's search for a pair's name delayed its shard

**Found** by a model-run test of the fix that refuses a name with two listings. With another shard paused, a cancellation took 0.95 s instead of 0.04 s.

**Cause.** The first use of a name asks every shard for up to 1 s. Meanwhile `_resolver.py` counted the pair's shard as being read, and held all of its calls to keep their order.

**Fix.** The search is separate from the reads. Only a trading call that waits for it holds later calls, and only those of its account and shard.
Beside a read or another account's call, the cancellation took 0.006 to 0.015 s instead of 0.98 s, in three runs.

**Cost.** None. The account's own later calls still wait up to 1 s, because call order puts them behind the first. That one must wait, because an order in the wrong listing is worse. `get_market` before it avoids the wait.

**Tests.** `test_first_use_of_a_pair_delays_no_read_and_no_other_account` and `test_search_holds_only_the_later_calls_of_its_account`.
