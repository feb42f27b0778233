# Replaced administrators' successors could not approve a halt in an outage

**Found** by a model-run test of the venue's controls.

**Cause.** Without an answer from a shard, the proposal assumed the keys of the genesis file, and `qcx approve` enforced them.

**Fix.** Such a file has `is_authority_unknown`. Any key can sign it, and `qcx submit` counts the approvals of the current keys.

**Cost.** A wrong key shows only at the submission, and earlier builds cannot read such a file.

**Test.** `later_administrators_approve_an_offline_halt`.
