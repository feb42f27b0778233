# `approve` found a credit that the restore had cut

Found by a model-run test of the operator's tools. It kept asking for the `--below-height` that had been used.

**Cause.** It read the whole archive, whereas `join` read none of it.

**Fix.** All steps read `StoppedNode`, which has the local files and the archived ones below them.

**Test.** `qcx-archive`: `stopped_replica_has_no_archived_file_above_its_local_history`.
