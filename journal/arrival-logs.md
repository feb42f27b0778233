# What a vote vouches for, and what the sequencer remembers

## Every request of a block must be held

The starting design asks a voter for the bodies that *two* logs hold. That needs a speculative count
over the committed state, the uncommitted ancestors and the block, in the leader and in the voter. It
also lets a liar commit digests of nothing, which needs a per-log cap in the replicated state.

We ask for every body instead. A leader includes a segment only if it holds all its requests, so
junk blocks only its author's log. Every committed entry is then a valid request that two honest
voters have logged too. The count and the cap are gone. The price: a request that reached one
replica delays that replica's whole log by the relay delay and a round trip.

A first idea for bounding relays, at most Q unreleased requests per source, deadlocks on paper: a liar
gives each honest replica Q different requests, and each then needs 2Q from a peer to commit a prefix
of its log. The quota is a rate instead, and what one peer spends is credited to the others. So two
honest peers are never limited, and a liar gets little more than they use.

## Tombstones

At 250,000 requests/s and a 3 s lifetime there are 750,000 tombstones. One hash table would miss
the cache on every access, pause to grow, and be copied for each checkpoint. The key contains the
expiry time, so small tables by expiry give a hot table that fits the cache, cheap expiry and a
checkpoint of pointers.

The first version was a ring of 128 tables that could lose a tombstone early, and relay checked no
expiry, because a limit from the local clock would let skew block an honest log. That let one liar
stall a group; [safety-review.md](safety-review.md) has the fix.

## Incarnations are labels

A numbered incarnation lets a liar claim the largest number and disable its seat for a successor.
An incarnation is a random label, and a new one always extends the committed tip. For the same reason
a log's watermark may go down; only the horizon is monotonic.

## The log clock and restarts

**Timestamps come from each replica's log clock.** That clock follows wall time forward, as far as [two peers confirm it](../docs/operations.md#clocks), and never goes back. It also moves forward to the second
highest of the peers' clocks, which one Byzantine operator cannot set. Clock skew between honest operators widens the overlap.
After a restart with an earlier wall time, it also moves forward to the horizon, and to the fair time of each request that three committed logs hold,
or to that request's expiry if it is earlier. A block that the replica voted for before the restart counts as committed here. All groups of a node follow its most advanced log clock.

**Only committed entries survive a restart for certain.** A restarted replica continues its log from the highest certified block, and
timestamps the requests of its write-ahead log again, in their order of arrival and before it admits new ones. That log holds a request
after the next vote, or after at most 10 ms. [Guarantees](../docs/guarantees.md#limits) lists this and the rule's other limits.
