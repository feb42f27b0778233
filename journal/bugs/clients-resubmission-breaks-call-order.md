# A repeated call lets later calls overtake earlier ones

**Found by** a model-run test of the Python client: orders, a repeat of an old order and then a cancel-all left the orders open.

**Cause.** A request waits in the shard for one number of its predecessor. A repeated number is used already, so nothing waited.
The Rust docs left that to the caller, and Python had no way to avoid it.

**Fix.** The SDK names a number in `after` only if it knows that the number is new: the client allocated it and submits it for
the first time, or the caller says so. A request with any other number gets no successor until that event has its result.

Reading the account's highest number first was rejected, because a trade-only key cannot read and another process can use the
number meanwhile. A new meaning of `after` in the engine would not help venues on older rules.

**Cost.** A program that chooses its own numbers has one request of up to 256 events in flight per account and shard, so an
event can wait one more commit. Rust programs avoid that with `with_new_numbers`.

**Test.** `qcx-client/tests/scripted/call_order.rs`.

The scripted tests run twice, with new numbers and with the default options. Ten that depend on several requests in flight always use new numbers. In one of them, a backlog of
10 s at 800 orders/s with 100 ms of latency does not drain within 2 s under the default options.
