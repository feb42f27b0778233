# A restarted replica never caught up over slow links

**Found** by a model-run test of the nodes, with links of 10 Mbit/s and a round trip of 40 ms. At 3,000 events/s, a node that had been down for 5 s still did not vote after 60 s.

**Cause.** A link normally carries one arrival log. A catch-up sends all logs and every request over one link, about 8 Mbit/s here, which is as fast as the chain grows.
The replica refused the clients' copies until it voted, so it had to fetch every later request too. A checkpoint only restarted that race.

**Fix.** The replica pools the clients' requests while it is at most 512 views behind, as a voter does, and logs them when it begins to vote. It keeps as many unconnected blocks.
Once a fetched block's requests were all in its pool, it asks for blocks without requests. If one is missing after all, it fetches the range in full. The conditions for voting are unchanged.

| version | seconds until ready, on a busy machine |
| --- | --- |
| before | over 60 |
| pooling only | 32, 35 |
| also blocks without requests | 15, 14 |

Pooling alone was expected to suffice. But the replica kept fetching, probably because its own catch-up delays the live proposals until later ones replace them.

**Cost.** A new field of `FetchChain` in peer protocol 3.

**Repeated fetches.** A fetch that took over 450 ms was repeated at the other peers, and each of them then sent ahead, so all three links were full. With replies of 0.6 s:

| version | blocks sent for 247 missing ones |
| --- | --- |
| before | 684 |
| a source's timeout is twice the reply time of the faster other peer | 398 |
| also the other peers are tried again only after eight such timeouts, instead of 1 s | under 370, the test's limit |

An unrelated change of timing then gave 551 for 276. Every peer that is asked twice in sequence starts to send ahead, and two gaps still allowed that.
A peer whose reply was late counted as untried, and one whose reply was still on its way counted as fast. Both now count as slow, which gives 383.

A source cannot raise its own timeout, and one outage raises it to at most 0.9 s, because a sample can only double. The test is `slow_catch_up_fetches_few_blocks_twice`.

**Left.** The first slow fetch is still repeated. A link must have room for the four logs.

**Test.** `restarted_replica_catches_up_over_links_that_cannot_carry_the_chain`, which fails without pooling, and `replica_that_loses_proposals_fetches_blocks_without_its_pooled_requests`.
