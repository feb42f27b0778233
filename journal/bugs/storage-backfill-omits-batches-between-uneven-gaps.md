# A replaced disk marked batches as lost that all three peers held

Found by a model-run test of [the fix for several gaps](storage-backfill-stalls-between-gaps.md). After two key rotations, with gaps whose limits differed between the peers,
a replaced disk voted without 372 of 456 batches that all peers held, and marked them as lost.
Another test found the same cause with one common gap and unreachable archives: the replica voted and marked the heights whose requests had only timed out.

**Cause.** The backfill counted empty responses by peer, not by height. Twenty of them, for any gap, marked every gap. The gaps also took turns with one header chain and one set of
unconfirmed digests, so a gap that needed several requests lost its progress to the next one. The exception after `qcx recover` counted in the same way.

**Fix.** The backfill works in passes over all missing heights. It moves past a height only after it has stored the batch, or after each peer has answered for that height. A retired batch first
gets the header chain from any peer, and then a second peer's copy. Gaps are marked after 20 passes over the same gaps that stored nothing, and in which all three peers answered for every height.
A timeout, an invalid batch or an unconfirmed large one keeps a pass from counting. After `qcx recover`, the passes that both survivors answered end the wait, and still mark nothing.

A peer that times out, or sends 64 useless responses, is excluded until the next stored batch or pass, so it cannot keep the replica from the other gaps. The limit doubles with each pass.

**Failed attempts.** The two earlier fixes kept the shared counters and added a flag. Their tests gave all peers equal gaps.

**Cost.** A pass over permanent gaps takes about three requests for each, and repeats every 3 s. With such a gap, a replaced disk waits while a peer needs more than 2 s for its answers. No message or format changes.

**Still open.** [Retired batches that one peer holds below a common gap](storage-backfill-stops-at-permanent-gap.md) cannot be told from a forgery, and are marked with that gap.

**Test.** `qcx-replica`, `storage`: `backfill_fetches_every_verifiable_batch_between_uneven_gaps` and `backfill_after_two_lost_disks_fetches_every_verifiable_batch_between_uneven_gaps`
compare the stored heights and the markers with a model, for random gaps in three epochs. Each runs 12 seeds, and passed 600 once. `backfill_waits_for_unanswered_heights_above_a_gap` covers the timeouts.
The simulator passed seeds 0 to 9,999 plain, with `--twins` and with `--move-shard`.
