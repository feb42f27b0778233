# Events that each opened a new stream delayed other shards

**Found** by a model's review of the known issues. It was not measured on running nodes.

**Cause.** Each new stream scanned up to 256 others of its account three times, to expire, count and evict them. That work is not metered, so the shard did not lag, and the header waited for it.

**Fix.** A space with 16 streams gets an index by age, which makes each step logarithmic. The index is derived, so results and snapshots are unchanged under every rules version.

**Rejected.** Metering the scans would help only under rules version 6, and keep the cost.

**Test.** `full_space_evicts_from_its_index_the_streams_that_a_scan_would` compares each step with the former rule, and requires the index at each eviction. No test counts the work.
