# A queue was taken for a distant peer, which doubled the traffic

**Found** by two simulator tests on narrow links. They failed when rules version 6 changed the cluster ID, and with it their timing: a partition's queue drained in 6.08 s against 6, and an order beside a catch-up took 2.68 s against 2.

**Cause.** A replica copies its messages to the bulk lane, and attaches requests, if its peers are distant. It judges that by the lowest round trip, which it sampled only while requests waited.
So the first sample could be taken behind a backlog, and a link of 2 ms then carried every segment twice, which kept the queue. A byte count per message kind showed the copies.

The first guess was the estimate's growth allowance of 1 ms per second, which accumulated over an outage. That is also wrong, and one sample now earns at most 1 ms, but it changed nothing here.

**Fix.** A replica probes each peer once as soon as it is reachable, also when it is idle.

| longest wait, s | before | after |
| --- | --- | --- |
| the partition's queue, four seeds | 6.08, 3.77, 2.96, 3.30 | 4.26, 3.81, 3.24, 3.12 |
| the catch-up | 2.68 and 1.57, in two builds with seed 0 | 1.06 to 1.16, in eight seeds |

**Cost.** One probe per peer and start. A node that starts into a backlog still takes its first sample there.

The same traces show a replica that lacks some requests of a committed block fetching the whole block, from up to three peers. That remains.

**Tests.** `queue_that_exceeds_the_links_drains_in_proportion_to_their_bandwidth`, `replica_without_clients_catches_up_while_the_quorum_needs_it` and `queue_after_an_outage_does_not_look_like_a_distant_peer`.
