# An interrupted onboarding never deposited in a shard that the customer had entered

**Found** by a review. The file had registered the account in shard 0, the customer entered another shard, and the file's registration there was rejected as `already_registered`, which stops its deposits.

**Cause.** That rejection also keeps a second onboarding of the same rows from depositing twice, and the shard did not distinguish the two.

**Fix.** An entry copies the owner key and the time of its proposal. Under rules version 6, a registration with the same key and time succeeds, because it belongs to the file that shard 0 executed.
Accepting the rejection in `qcx submit` whenever the file's event had succeeded in shard 0 would deposit twice if a second file had registered the other shard meanwhile.

**Limit of the fix.** A shard records no time after its own clock. If the proposal's time was still ahead at its execution in shard 0, the registration is rejected as before, and the rows need a file without `owner_key`.

**Tests.** `only_the_proposal_that_the_registry_executed_registers_an_entered_shard` and `interrupted_onboarding_deposits_once_in_a_shard_that_was_entered_meanwhile`.
