# A restarted node never caught up over a narrow link

**Found** by a model-run test. Clients sent 26 Mbit/s to all nodes, and one node's links from its peers carried 20. After a stop of 2 s, it was 5,000 blocks behind within 40 s.

**Cause.** A replica refused requests once it was 512 views behind, which is 2 s at that load. So it had to fetch every later request over the narrow link.

**Partial fix.** It pools requests while it is up to 30 s behind, within the pool's bytes.
The log quota no longer applies while it lags, because it then sheds requests and does not know their rate.

**The bug is still open.** In the same test the node now pools every request, and votes about 7 s after its start. From then on its ordering stage refuses most requests, and it is 8,000 blocks behind after 40 s.
The probable cause, not yet confirmed, is the [limit on an account's large requests](../limits-in-bytes.md#large-requests). The link's queue delays the certificates too, so the replica counts as current although it is 3 s behind. Its lag should be judged in time.
We tried lifting that limit while two peers report the replica as over 1 s behind. In one run of an unoptimized build on a saturated host, it then stayed 50 to 1,000 blocks behind and never became ready. That proves little either way, so the change was not kept.

A replica that lacks one request of a block still fetches a range of whole blocks, because a peer of 0.4.0 serves single requests only from memory. So does one that already votes. A link must have room for the four logs.

**Test.** `replica_that_is_many_views_but_few_seconds_behind_pools_requests`.
