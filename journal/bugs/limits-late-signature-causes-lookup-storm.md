# A late third signature caused a storm of lookups

**Found** by a model-run test near capacity. With one node down and 1.5 times the capacity offered, each node got 8,000 to 60,000 lookups/s that no application had made. They took up to 45% of its CPU time, and the goodput halved.

**Cause.** 400 ms after a header's second signature, the SDK started one lookup for each of its events. None can succeed before the third signature exists, and they delayed the node that was to make it.

**Fix.** The SDK starts one lookup per header, because any reply carries the certificate, which makes all buffered leaves final. One more starts every 500 ms, for another leaf, in case the nodes refuse the first one's key.
If events remain after those have ended, as when the leaves were evicted after 5 s, the number of lookups grows fourfold in each round.

Retries after `Unavailable` and `DiskFull` had the same shape: up to 10,000 per second and client, however long the refusals lasted. They now use the retry budget too. A success then earns 64 credits instead of 2,
because such an outage ends all at once, and doubling would take ten round trips for 5,000 requests. `RateLimited` keeps its own exponential backoff, so that one account cannot spend the others' credits.

| other option | why not |
| --- | --- |
| Ask only while the third node's connection is silent | A liar answers pings and withholds its signature. |
| One lookup per group at a time | With one link down and a liar, every header stalls, so receipts would come at one header per round trip. |

**Cost.** None while a certificate arrives within 5 s. A client with one event per header sends as many lookups as before.

**Tests.** `lookups_for_a_header_with_two_signatures_do_not_grow_with_its_events` and `retries_of_many_accounts_add_little_load_and_drain_quickly`.
