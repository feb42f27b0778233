# A late third signature still started a lookup for each feed

**Found** by rerunning the model-run test of [the first fix](limits-late-signature-causes-lookup-storm.md). With one node down and an overload, lookups still took up to 54% of a core on nodes with two.

**Cause.** The first fix limited the lookups of events. But each leaf of a stalled header also told its feed that an update was missing.
The feeds' shared lookup found nothing at three nodes, since no certificate existed, and each feed then fell back to a lookup of its own. Each header also kept one lookup of its own.

**Fix.** A stalled header's updates now wait in the same queue as its events, and a feed learns of one only when its turn comes.
A client starts one such lookup per group in 200 ms, until one of them brings a certificate that the client lacked. That shows that signatures are withheld, and every stalled header gets its lookup at once.
A late third signature ends that mode. The events still leave their requests after 400 ms, so that they are not retried.

| other option | why not |
| --- | --- |
| One lookup in flight per group | A node that lags completes a header per block, so the next lookup would start just as often. |
| A window that doubles with each success | A liar could reset it with one late signature in each round trip. |
| Handle a stalled header only on its turn | Its events would expire after 3 s and be signed again. |

Retries had a similar gap: only three causes of refusal used the retry budget. 2,000 accounts that were refused as `Expired`, which an overloaded node's full sockets cause, made 19,000 retries in 5 s.
Every cause but `RateLimited` now uses it. That one concerns a single account, and keeps its exponential backoff.

**Measurements.** `peak` with one node killed, on nodes with two cores of an AMD EPYC without AVX-512. Both clients ran at the same time, with the same nodes' program and 13% steal time. One run each; the cells are the worst 2 s.

| offered events/s | lookups/s per node, before | after | lookup threads' % of a core, before | after |
| --- | --- | --- | --- | --- |
| 600,000, and busy loops on the third node for 2 s | 4,100 | 300 | 28 | 2.0 |
| 1,200,000 | 10,200 | 400 | 54 | 1.2 |

The original test then ran once at each load, with nodes that also [verify each request twice](../verification-batches.md) and bound their backlog in time, at 2 to 3% steal time.
Its rates count executed events, including duplicates. It does not judge the windows that overlap its busy loops.

| offered | capacity, events/s | worst 4 s | lookups/s per node | their share of the CPU time |
| --- | --- | --- | --- | --- |
| 1.5 times the capacity | 193,000 | 100% | 31 to 363 | at most 1% |
| 3 times | 233,000 | 92% | 9 to 143 | under 1% |

**Cost.** When a node starts to withhold its signatures within 200 ms of a lookup that was in vain, the first results wait up to 200 ms longer.

**Tests.** `lookups_for_a_late_third_signature_grow_with_neither_headers_nor_feeds` counted 8,126 lookups in 4 s before the fix, and allows 200.
`withheld_third_signatures_delay_each_result_by_one_timeout` guards the other mode. `retries_of_many_accounts_add_little_load_and_drain_quickly` has five more causes.
