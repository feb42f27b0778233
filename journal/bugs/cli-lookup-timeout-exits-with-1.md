# A lookup that timed out gave exit code 1

**Found** by CI. `qcx refund-transfer` could not look up its debit while the archive was unavailable, and exited with 1 instead of 6.

**Cause.** The SDK reports a lookup's timeout as an unknown submission. Only `fetch_outcome` translated that into an unavailable shard.

**Fix.** `read_shards` translates it for every caller.

**Cost.** None.

**Test.** `lookup_in_a_stalled_shard_is_reported_as_unavailable`.
