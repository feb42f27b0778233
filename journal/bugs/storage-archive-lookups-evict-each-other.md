# Lookups evicted one another's archive reads

Found by a model-run test of storage and archives. A burst of resubmissions fetched the same ranges again and again.

**Cause.** A miss evicted a fetched range before its lookup had come back for it.

**Fix.** A fetched range stays for at least 250 ms, and other misses wait. That limits a group to about 1,000 fetches a second.

**Test.** `qcx-archive`: `fetched_extent_is_not_evicted_before_its_reader_can_return`.
