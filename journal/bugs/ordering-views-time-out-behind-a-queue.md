# Views time out behind a standing queue (open)

**Found** by the simulator, when salts made each result 33 bytes larger. A partition's queue on links of 100 kB/s then drained in 6.10 s, against the test's limit of 6 s.

**Not the salts.** They only changed the timing before the partition: no block commits until 5.3 s after the heal. Seven other seeds and two neighboring bandwidths take 2.5 to 4.3 s with salts, and 2.4 to 3.8 s under rules version 5.
[An earlier fix](ordering-queue-taken-for-distance.md) had the same 6.08 s before it, so it may only have changed the timing too.

**Cause.** Requests that are signed again keep about 1 s queued on every link. Three views time out after at most 500 ms, before their proposals arrive, and each needs another second for its timeouts.
`get_max_timeout` rises only after two windows of slow probes, and `update_network_delay` takes a wait of 1 s for an outage.

**Not built.** Two consecutive slow waits for a TC could raise the limit. By the trace, that would take effect only in the third view, which would still need three more trips through the queue. Consensus messages would have to pass the segments instead.

**Test.** `views_time_out_behind_a_standing_queue` has that seed and the limit of 6 s, and is expected to fail. Any change of message sizes can make it pass without fixing this, so it runs only with `--ignored`.
Until the fix, CI holds the same run to 10 s, in `queue_that_exceeds_the_links_drains_in_proportion_to_their_bandwidth`.
