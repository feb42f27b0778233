# One unavailable shard blocked a revocation in all shards

Found by a model-run test of the venue's controls. `qcx api-key revoke` sent nothing, and the key then withdrew from a
healthy shard.

**Cause.** The command read every shard before it changed any.

**Fix.** Each shard is read and changed independently. A partial result has exit code 4 and names the completed shards.

**Test.** `unavailable_shard_blocks_no_revocation_and_no_other_pair` in `cli/repetitions.rs`.
