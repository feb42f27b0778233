# A replaced disk fetched nothing above a gap that all peers have

Found by reading the backfill. With only height 1 lost everywhere, an empty disk stored none of 300 batches, marked all as lost, and voted. Four replacements
would have deleted all history from the gap to the checkpoint.

**Cause.** Every request began at the start of the replica's own gap. A peer that lacks that height answers with nothing, which counted for the whole gap.

**Fix.** Such a peer first names its next stored height, in an empty `Headers` message, which earlier builds ignore. The replica asks it for that height next. It does so only if a second
peer has answered with nothing too, and never twice in a row, so one faulty peer can neither scatter nor monopolize the requests. A chain of headers that stops at a gap gives the same information.

**Rejected.** Probing by bisection needs no message, but misses the batches between two gaps.

**Cost.** One small message with some empty responses.

**Limit.** Batches of a committee that is two seats old are authenticated only by the headers above them. Below a gap, a replica cannot tell them from forgeries by retired keys, so it does not store them.

**Test.** `qcx-replica`, `storage`: `backfill_fetches_the_batches_above_a_gap_that_every_peer_has`, `backfill_fetches_the_batches_of_a_retired_committee_above_a_gap`.
