# Orders waited over 2 s after a long partition

**Found** by `chaos --seconds 600 --rate 1000 --groups 2 --faults split --max-fault-ms 90000 --seed 710900300`, with a wait of 3.2 s.

**Cause.** Clients sign each waiting request again every 3 s. Consensus time stands still in a partition, so the replicas logged every copy, and had to exchange and commit all of them before any order.
After a partition of 58 s, the peers reconnected within 0.2 s, but one group's backlog was 47,000 events, of which 8,000 executed. Dial backoff and TCP were wrong guesses.

**Fix.** A replica whose log has not committed for 2 s, and that hears from fewer than two peers, seals no segment. It removes the unsealed entries of requests that expired over 1 s ago, by both its own clock and its peers'.

Reopening the log without those entries also met the bound. It was dropped, because it gives the live requests new timestamps, and can fork the log.

**Safety.** No rule for votes, locks or commits changes, and no signed segment does. A late seal is a network delay. The other entries keep their timestamps, so the watermarks still cover every request that has not expired.
A removed request stays in the pool and the write-ahead log until the horizon passes it, so a block that names it can be served. It can lose its fair order, but it is one that replicas [already refuse to execute](../../docs/consensus.md#after-a-stall).
In a partition, the peers' clocks are estimated from the replica's monotonic clock, so a step of its wall clock removes nothing. A clock that runs fast affects only its own log.
Sealing resumes with the first message of a second peer, without which the replica could not form a quorum.

**Cost.** Even the peer on the same side gets the live entries only after the partition.

**Left.** The events that clients queue during a partition take time in proportion to its length, so no fix covers every length.
The command's first partition, of 58 s, still missed the bound at a load average of 140: 2.2, 2.7 and 1.6 s in the test profile, against 2.9, 3.4 and 2.3 s for a release build without the fix. No idle machine was available.

The test's 2,000 orders drain within 2 s on links of 200 kB/s, in 2.1 s at 150 kB/s, and in 3.8 s at 100 kB/s. In the last run, each replica sends each peer 107 to 117 kB of log entries at the heal, which takes 1.1 s.
Most of those requests expire before they commit, and their new copies need the links again.
The bound cannot hold for every queue: a replica must learn the order in which the other side received n requests, which is log2(n!) bits, and the partition's length sets no limit on n.

**Test.** `orders_drain_within_two_seconds_of_a_long_partition`: 2,000 orders in a partition of 75 s, on links of 300 kB/s. Without the fix, they had not drained after 20 s.
`queue_that_exceeds_the_links_drains_in_proportion_to_their_bandwidth` shows the remainder.
