# A paused node never caught up

**Found** by a model-run load test. After a pause of 3 s at 60% of a sealed venue's capacity, a node was still seconds behind 30 s later, and refused 80% of the requests.

**Cause.** With each heartbeat, an excluded replica built a hash set of all buffered entries of its peers' logs, up to 1,500,000. A lagging replica is always excluded, and the buffers grow with its lag. That took 85% of the thread that had to commit the missed blocks.

**Fix.** Every timer and poll of the ordering stage was read for work that grows with a backlog:

| step | ran | now |
| --- | --- | --- |
| The search for unshared requests | with each heartbeat | Not while the replica lags. It looks up its own newest entries, in at most 81,920 of each peer. |
| The same set for attachments, on slow networks | with each proposal and each batch of verdicts | The same search |
| The oldest write-ahead log record of the pool | after each write of history | A count for each record |
| Whether a pooled request expires in a range | in each poll for 250 ms after a stall, and with each vote of a lagging replica | An ordered count of the expiries |
| The removal of expired requests | with each heartbeat, in two passes | One pass, and only if a request has expired |
| Committed requests that the pool lacks | with each heartbeat | 8,192 requests each time, in turn |
| A due request, for the relay quota | up to every millisecond | The first one, from the merge's summaries |
| The requests that wait for a predecessor, and forged predecessors | with each block | The merge's summaries |

A request that the bounded search misses is only verified or sent once more, within the former limits.

Three passes stay, because a fixed limit bounds each and it runs five times a second at most: over the pool when a request has expired, over the unanswered fetches, and over the peers' logs when an unlogged request is dropped.

**Cost.** Four updates of small ordered maps for each request.

**Tests.** `search_for_unshared_requests_allocates_nothing_for_the_peers_backlog` and `pool_is_scanned_only_once_a_request_has_expired`.
