# A node that started before its archive was mounted uploaded to the mount point

Found by a model-run test of the archive fixes. The mount then hid the only copies of those segments.

**Cause.** Only a failed read started the hour without uploads. The listing at a start did not.

**Fix.** Every listing that finds all files gone starts it. After that hour or another restart, the directory counts as a new archive.

**Cost.** A new, empty archive directory gets its first upload after an hour, or after a second restart.

**Test.** `qcx-archive`, `archive`: `mount_point_that_is_empty_at_the_start_receives_no_upload`.
