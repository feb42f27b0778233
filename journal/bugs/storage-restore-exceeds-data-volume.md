# A restore did not fit the data volume

Found by a model-run test of storage and archives. The backup had every segment that had ever been local.

**Cause.** The restore copied all of them.

**Fix.** It skips the files that the archive has. If the archive is lost too, it still needs space for all of them.

**Test.** `qcx-archive`: `restore_leaves_old_segments_in_the_archive`.
