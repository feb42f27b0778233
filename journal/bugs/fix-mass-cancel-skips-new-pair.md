# A mass cancel skipped a new pair

Found by a model-run test of FIX. It reported success while an order stayed open in a pair that the gateway did not know yet.

**Cause.** Its parts came from the cached list of pairs.

**Fix.** Before it ends, the gateway reads all feeds. If an order is open in an omitted pair, the answer is a BusinessMessageReject, and a repetition covers that pair. Sending the missing part at once could cancel the client's later orders.

**Cost.** The final report waits for a read of every shard.

**Test.** `refusals.test.js`.
