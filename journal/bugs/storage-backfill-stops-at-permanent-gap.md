# A replaced disk fetched nothing above a gap that all peers have

Found by reading the backfill. With only height 1 lost everywhere, an empty disk stored none of 300 batches, marked all as lost, and voted. Four replacements
would have deleted all history from the gap to the checkpoint.

**Cause.** Every request began at the start of the replica's own gap. A peer that lacks that height answers with nothing, which counted for the whole gap.

**Fix.** Such a peer first names its next stored height, in an empty `Headers` message, which earlier builds ignore. The replica asks it for that height next. It does so only if the other
peers have answered with nothing too, or timed out, so one faulty peer cannot scatter the requests. [A later fix](storage-backfill-omits-batches-between-uneven-gaps.md) tracks those answers by height.

**Rejected.** Probing by bisection needs no message, but misses the batches between two gaps.

Batches of a committee that is two seats old are authenticated by the headers above them, and no headers cross a gap. At first, the replica fetched nothing from
the first such batch up to the gap, and a model-run test lost even the current committee's batches there. Now a peer that lacks the headers is asked for the batches, and the replica
stores those whose header a second peer has sent too. One of two current members is honest, as for a checkpoint.

**Cost.** One small message with some empty responses. Old batches below a gap are fetched twice.

**Limit.** If only one peer has such batches, nothing distinguishes them from its forgery with retired keys, so the backfill stops at them and resumes above the gap.

**Failed attempt.** Accepting one peer's batches there fetched them, but also stored the forged ones of `one_peer_cannot_forge_the_batches_below_a_gap`. In both tests, the replica receives valid certificates of retired keys from one peer, and no header above them.

**Test.** `qcx-replica`, `storage`: `backfill_fetches_the_batches_above_a_gap_that_every_peer_has`, `backfill_fetches_the_batches_of_a_retired_committee_on_both_sides_of_a_gap`,
`one_peer_cannot_forge_the_batches_below_a_gap`, `retired_batches_below_a_gap_are_backfilled_only_from_two_peers`.
