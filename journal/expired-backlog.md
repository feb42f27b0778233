# The expired backlog of a stall

**Problem.** After a sealed stall of 6 s, the first receipt took 3.8 to 4.8 s, although [the merge](merge-during-a-backlog.md) no longer sustained the backlog. A timeline with two cores per node and 50,000 requests/s:

| second after the quorum returned | what the nodes did |
| --- | --- |
| 1 and 2 | The returning nodes admitted 70,000 requests from their socket buffers, and fetched, verified and logged 150,000. |
| 3 | One block sequenced 213,000, and each node verified 125,000 to 196,000 of them again. |
| 4 | The first events executed. |

**Almost none of those requests could execute.** A request lives for 3 s, so they had expired, and their clients had signed them again.

| option | assessment |
| --- | --- |
| Bound the backlog in time | Admission does that now. The bound must leave room for a burst, and recovering costs about twice a request's usual work. |
| Sequence the backlog in several blocks | An earlier horizon would [execute expired requests](request-expiry.md#the-first-blocks-time). |
| Skip expired entries in the merge, or the signatures of void requests | Both change results, and the fetches remain. |
| Stop sealing segments earlier than 2 s into a partition | Whatever is sealed before the peers count as silent remains, and a short stall would start its exchange later. |
| **Abandon the expired segments** (chosen) | Little of the backlog enters a block. |

## The rule

A partitioned replica already removed expired entries that it had not sealed. If 4,096 sealed ones have expired over 1 s ago, it now also opens a new incarnation of its log, and seals the others again with their timestamps and links.
It keeps the segments of the certified block and of the blocks that it has voted for, which usually commit when the peers return. A peer drops the abandoned segments when the first new one replaces one of them.

A replica with 4,096 pooled requests also logs no new one that expired over 1 s ago. It uses the clock by which it refuses late blocks.

Up to 4,096 expired entries can remain in each log. In a simulation with 17,000 requests, the proposals had 15,664 entries, or 17,928 if the links buffered the abandoned segments, instead of over 51,000.
A stall of 2 to 4 s gains nothing, because its requests have not expired by then.

## Safety argument

No voting, commit or merge rule changes. A restart abandons segments in the same way, so nodes of 0.4.0 accept the fork, and two incarnations are no evidence.
If an abandoned segment commits after all, the replica logs its pool again, with the same timestamps. Those that the committed segments lack are above their watermarks.

**The first version gave them new timestamps,** as after a restart. A model-run review showed that a faulty leader could thus turn one honest log into a restarted one, and let a later request overtake. The simulator's `FairOrder` check
excuses every new incarnation, so it could not see that. `commit_of_an_abandoned_segment_changes_no_timestamp` tests it.

**Watermarks.** The retained segments' watermarks are below every later timestamp, as before. The new incarnation's completeness time is lowered below its first entry, so it promises nothing false.

**Fair order.** An unexpired request keeps its timestamp. A removed one expired over 1 s ago by this replica's clock and by two peers', so an honest one's. It executes only in a late block, and that was already so for unsealed entries.

**Availability.** The pool keeps a removed request until the horizon passes it, so the replica still serves it for any block that it has voted for.

## Measured

Sealed `single-signature`, two cores per node, two nodes paused for 6 s, on a guest without AVX-512 and without steal time. A light account starts `qcx order` every 250 ms, so the times include its connection and login.
Both builds, `2d38ffe4` and `84461d96`, bound the backlog in time. The second also has [the changes to sealing](sealing-off-the-commit-path.md). The rates are an estimated half and 80% of the capacity, which was not calibrated.

| first receipt, s; three alternating runs | before | after |
| --- | --- | --- |
| 28,000 events/s | 1.95; 2.07; 1.72 | 0.76; 1.16; 1.51 |
| 45,000 events/s | 1.73; 2.25; 1.86 | 0.75; 0.96; 0.92 |

Single runs on a guest with 13 to 28% steal time, whose capacity was about 45,000/s, have only the nodes' counters:

| fault | events/s | result |
| --- | --- | --- |
| No quorum for 30 s | 36,000 | Blocks executed within a second. The load generator then ended, as it does after 30 s without progress, so no receipt was timed. |
| No quorum for 3 s | 36,000 | **Execution resumed only in the third second.** At 50,000 for 4 s, and 85,000 for 3 s, which exceed the capacity, it did in the fourth and fifth. |
| One node pauses for 3 s | 27,000 | It was current within 3 s, and refused nothing. |
| The same | 63,000; 85,000, above the capacity | It was still 1.5 s behind after 9 s; it was current within 5 s. |

**What remains.** After a stall of about a request's lifetime, the backlog has not expired, and its fetch, merge and verification still do not overlap.

## Tests

`logs_abandon_a_backlog_that_expired_in_a_partition` counts the proposed entries. `random_scenarios_stay_fair_and_live_with_abandoned_segments` lowers the threshold to 1, because no random scenario has 4,096 expired requests. It also passed once on the 150 seeds from 7,000.
