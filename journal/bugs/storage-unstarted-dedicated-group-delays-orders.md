# A dedicated group that is not running delays each new client by 2 s

**Found by** a model-run test of the nodes.

**Cause.** A new client waited 2 s to learn whether the shard had moved, even after its connections had been refused.

**Fix.** A failed connection counts as no announcement, and a silent address gets 500 ms. The wait only keeps
`is_resubmission` exact, and [that flag now survives a retry](k12-resubmission-flag.md).

**Test.** `dedicated_group_that_is_not_running_does_not_hold_back_orders` in `qcx-client/tests/scripted/group_isolation.rs`.
