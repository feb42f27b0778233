# An archive that was mounted after the restore was never read

Found by a model-run test of the backup fixes. No node became ready, and old orders had no outcome.

**Cause.** The listing of the empty mount point counted as the disk's one import.

**Fix.** An empty directory completes no import, so each start lists it again. A recovery has not seen that archive either, so the
start first moves the abandoned files out of it. A volume that appears under a running node gets no upload until a restart,
because that could mix two chains.

**Cost.** A node whose volume was mounted late needs a restart.

**Test.** `qcx-archive`: `archive_that_is_mounted_late_is_imported_by_the_next_start`, `volume_that_is_mounted_after_the_start_receives_no_upload`.
`qcx`, `cli`: `archive_that_is_mounted_after_a_recovery_adds_no_abandoned_batch`.
