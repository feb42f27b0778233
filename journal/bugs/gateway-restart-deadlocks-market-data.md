# A plain restart deadlocked the gateway

**Found** by a model-run test of the gateway, and by a model-run check of clients' records. With a stored trade file and readers of candles at the start, about one restart in ten stopped all market data.
Further readers then blocked the request threads, so orders and SIGTERM got no answer either. An earlier report of "still reading the book" had the same symptom, and had never been explained.

**Cause.** A lock-order inversion. The backfill held the trades' mutex while it wrote to a `watch` channel, and a reader's `wait_for` predicate took that mutex under the channel's read lock.

**Fix.** A shard's history has one mutex, and signals that hold no lock while a predicate runs. Putting the whole state into the `watch` value would also do, but each live update would then evaluate every waiting
reader's predicate, which merges up to 3,600 candles. The gateway's other `wait_for` predicates only compare the channel's value.

**Cost.** None.

**Test.** `signal_may_be_sent_while_a_predicate_waits_for_the_lock`.
