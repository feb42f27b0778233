# A submission outlasts its timeout by 6 s instead of 3 s

**Found by** a model's reading of the SDK.

**Cause.** If shard time stepped back, the expiry check added the request's remaining lifetime to its own timeout.

**Fix.** The check ends at the deadline plus `expiry_check_timeout`, as `Unknown`.

**Test.** `step_back_of_shard_time_does_not_lengthen_the_expiry_check` in `qcx-client/tests/scripted/recovery.rs`.
