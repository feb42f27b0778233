# A fast clock let an old approval undo a later freeze

**Found** by a model-run test of the venue's controls. An unfreezing from a machine that was 10 minutes ahead ended a freeze that was decided after it.

**Cause.** `proposed_at` came from the proposer's clock. A slow clock on the freeze's side had the same effect.

**Fix.** A proposal takes the consensus time from a verified read, and `qcx approve` signs nothing before its `proposed_at`. A check in the shard would not help, because the holder
can wait until that time has passed. Without a cluster, a halt or a freeze gets its expiry as its time, which the shard limits to the time of execution.

**Cost.** Proposing a resumption, an unfreezing or a key replacement needs one answering shard.

**Test.** `proposal_time_does_not_depend_on_the_proposers_clock`.
