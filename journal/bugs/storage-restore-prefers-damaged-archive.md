# A restore preferred a damaged archived segment to an intact backup

Found by a model-run test of the backup fixes. The restore failed, and advised discarding every batch. The tester also saw in the code
that a missing backup object became an empty file, which hid the archived copy.

**Cause.** The restore chose between the two copies by name and size.

**Fix.** It leaves a file in the archive only after it has verified the copy there. **Cost.** It reads those archived files once.

**Test.** `qcx-archive`: `restore_replaces_damaged_archived_segments`, `missing_object_does_not_hide_the_archived_segment`.
