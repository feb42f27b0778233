# Three adversary seeds did not finish

**Found** in a sweep of the simulator. [The analysis](../slow-recoveries.md#adversary-seeds-that-did-not-finish) showed that 9400025 and 9400052 are only long.

**Cause.** In 9400007, the clocks step back by an hour, and a denial waits that long under a constant attack. It also showed a fault of the product: one pooled request retained every later record of the write-ahead log until it expired.

**Fix.** A replica writes such a request again after 4,096 records, and releases the old record once the copy is durable. In a run with an adversary, the simulator pauses the nodes until 20 s before the denial's unchanged deadline.

All three seeds now pass with `--adversary all`, in 329, 101 and 216 s of a debug build on a busy machine. Other changes have redrawn them since.

**Test.** `old_request_releases_its_wal_record_once_its_copy_is_durable`.
