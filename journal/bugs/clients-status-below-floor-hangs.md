# The lookup of an unused number below the floor never ends

**Found by** a model-run test of the clients. `qcx status` waited for its whole timeout on a healthy cluster.

**Cause.** Three reports of absence ended a lookup only after a certified duplicate.

**Fix.** They also end it after a verified read has shown the number below the floor. `get_outcome` then returns `None`.

**Test.** `unused_number_below_the_floor_is_reported` in `qcx-client/tests/scripted/submissions.rs`.
