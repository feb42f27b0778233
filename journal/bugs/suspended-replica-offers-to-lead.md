# A suspended replica still offered to lead

**Found** by a model-run review of [the memory limit](../limits-in-bytes.md).

**Cause.** Its heartbeats had `can_lead`. Until it was 128 blocks behind, its peers waited for its log, its proposals and its attestations.

**Fix.** The flag is off during a suspension.

**Test.** `suspended_replica_asks_not_to_lead`.
