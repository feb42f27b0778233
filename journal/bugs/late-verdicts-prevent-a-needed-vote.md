# A replica that awaited verdicts never cast the vote that they needed

**Found** by `qcx-lab simulate --twins --seed 5109271`, one of 31,300 new seeds: no receipt within 2 s of the end of the partitions.

**Cause.** On a sealed venue, order votes let one honest replica commit a block that the other two had not committed. It then awaited their verdicts, which a replica sends only after its own commit.
Meanwhile a partition made it miss the block of view 12 and the answer to its single `FetchBlock`. While it awaited verdicts, it fetched no chain, so as not to load a congested link. Every later proposal extended
view 12, so it could neither vote nor propose. Without the faulty operator's votes, the others formed no QC and committed nothing. 0.4.0 has the same rule.

**Wrong guesses.** The changes to `refuse_late_block` and the memory limit were suspected first. A print in `try_vote` showed that the candidate never had a cut, because its parent was missing.

**Fix.** After 250 ms without verdicts, a voter also fetches the chain if it lacks a certified block and a responsive peer has not delivered the awaited one. A replica behind a congested link has peers that are ahead, so it still asks only for verdicts.

| option | result |
| --- | --- |
| Require two such peers | The first version. A review showed that a faulty operator can send its shares to one honest peer and claim the height itself, which leaves one. That case has no test. |
| Repeat `FetchBlock` | Not built. It asks only for a block whose parent is present, so a gap of two blocks would remain. |
| Always fetch the chain while verdicts are late | Not built. It would fetch blocks again over the link that delays the verdicts. |

These fetches at first started at the awaited block, which [left a longer gap open](gap-behind-a-block-without-verdicts.md).

**Test.** `replica_that_awaits_verdicts_fetches_the_blocks_for_its_vote` runs the seed, and failed before the fix. A change of the simulator's draws can take the seed out of this state; a scripted scenario would not have that weakness.
