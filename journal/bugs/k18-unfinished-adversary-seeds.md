# Three adversary seeds did not finish

**Found** in a sweep of the simulator. [The analysis](../slow-recoveries.md#adversary-seeds-that-did-not-finish) showed that 9400025 and 9400052 are only long.

**Cause.** In 9400007, the clocks step back by an hour, and a denial waits that long under a constant attack. It also showed a fault of the product: one pooled request retained every later record of the write-ahead log until it expired.

**Fix.** A replica writes such a request again after 4,096 records, and releases the old record once the copy is durable.

For a while, the simulator also paused the nodes until 20 s before the denial's deadline. The three seeds then passed with `--adversary all`, in 329, 101 and 216 s of a debug build.
A model-run review judged that weaker, because neither the attack nor the nodes ran during the wait, so the pause is removed.

**Cost.** One more write of such a request per 4,096 records. A seed that combines the hour's wait with an injecting adversary takes hours to simulate.

**Test.** `old_request_releases_its_wal_record_once_its_copy_is_durable`.
