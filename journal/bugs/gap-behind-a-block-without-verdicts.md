# A replica that awaited verdicts could not close a gap of over 2 MiB

**Found** by reading, in a model-run review of [an earlier fix](late-verdicts-prevent-a-needed-vote.md).

**Cause.** While a block was incomplete, every fetch started at that block, and a reply that delivered nothing counted as a failure of its source. A replica whose vote the peers needed thus fetched the same 2 MiB again and again.

**Fix.** A fetch for that vote continues after the last connected reply, and a reply that extends the chain counts as progress. A replica that is over 128 views behind does not do that: the peers have committed the block without it,
and a faulty peer could otherwise make it buffer the whole chain.

**Test.** `replica_that_awaits_verdicts_closes_a_gap_of_several_replies`.
