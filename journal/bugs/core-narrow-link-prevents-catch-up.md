# A restarted node never caught up over a narrow link

**Found** by a model-run test. Clients sent 26 Mbit/s to all nodes, and one node's links from its peers carried 20. After a stop of 2 s, it was 5,000 blocks behind within 40 s.

**First cause.** A replica refused requests once it was 512 views behind, which is 2 s at that load. It now pools them while it is up to 30 s behind, within the pool's bytes.
The log quota no longer applies while it lags, because it then sheds requests and does not know their rate. That did not suffice.

**Second cause.** A fetch had either all requests of its blocks or none. One missing request made it fetch the next megabytes whole, and a voter always did.
The link stayed full at 2.7 MB/s, while the node committed under half of the chain's growth.

**Third cause.** The full link delayed the certificates too, so the node could vote and count as current while it was seconds behind. The [limit on an account's large requests](../limits-in-bytes.md#large-requests) then refused them, and it had to fetch those too.
The limit is now lifted while two peers report that its commits lag. That alone had not helped in one run. `HeldRequests` alone passed 4 of 5 runs, and both passed 4 of 4, after 10 to 20 s.

**Fix.** `HeldRequests` precedes a fetch with half of the digest of each large request among the 8,192 oldest that the replica holds. The reply, and those sent ahead, omit them. A list applies to one fetch, so no stale list can withhold a request.
A reduced block's verdicts travel as request keys. A node of 0.4.0 ignores the message, and answers as before.

| option | assessment |
| --- | --- |
| Fetch the missing requests by key | History is indexed by height, and each incomplete block would cost a round trip. |
| A Bloom filter | A false positive withholds a request, and needs a further rule. |
| A capability bit in the heartbeat | Built, and removed: 0.4.0 already skips unknown messages. |
| List small requests too | A request of up to 512 bytes is no larger than a few times its log entries, which the reply has anyway. Not measured. |

**Cost.** Peer protocol 7, and 16 bytes per held large request and fetch.

**What remains.** A link must still carry the four logs, and a range with a missing small request comes with all its small ones.

**Tests.** `replica_that_is_many_views_but_few_seconds_behind_pools_requests`, `account_limit_is_lifted_while_two_peers_report_a_lag`, and `replica_that_lacks_a_few_large_requests_fetches_only_those`, from memory and from history, sealed and unsealed.
