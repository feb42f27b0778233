# A plan could fail after its first approval

**Found** by a model-run review, and shown by a test of the storage tools. Three restored nodes lacked over 96 MiB of blocks. The intact node approved, and could no longer start. The next approval was refused, so the plan had to be abandoned.

**Cause.** Each approver checked only whether the plan had the blocks that its own disk lacked.

**Fix.** The first approval also follows the plan's blocks down to the reported tip of every expected voter, in every group, and needs a quorum of them. One participant with a false or very old tip therefore cannot block a plan. The check only adds a refusal before anything is signed, and changes no vote.

**Left.** A plan still carries at most 96 MiB of blocks. The refusal names the backup to restore.

**Test.** `first_approval_needs_the_blocks_of_a_quorum`.
