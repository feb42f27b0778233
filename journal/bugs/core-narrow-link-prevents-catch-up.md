# A restarted node never caught up over a narrow link

**Found** by a model-run test. Clients sent 26 Mbit/s to all nodes, and one node's links from its peers carried 20. After a stop of 2 s, it was 5,000 blocks behind within 40 s.

**Cause.** A replica refused requests once it was 512 views behind, which is 2 s at that load. So it had to fetch every later request over the narrow link.

**Fix.** It pools requests while it is up to 30 s behind, within the pool's bytes.
The log quota no longer applies while it lags, because it then sheds requests and does not know their rate.

**What remains.** A replica that lacks one request of a block still fetches a range of whole blocks, because a peer of 0.4.0 serves single requests only from memory. So does one that already votes. A link must have room for the four logs.

**Test.** `replica_that_is_many_views_but_few_seconds_behind_pools_requests`.
