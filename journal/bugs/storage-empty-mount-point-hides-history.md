# A briefly unmounted archive hid its history until a restart

Found by a model-run test of the storage fixes. All four directory archives were empty mount points for 4 s during a lookup. Afterwards no node was ready,
and the lookup stayed unavailable. A restart repairs it, and no data is lost.

**Cause.** A read that finds no file makes the segment a gap, and nothing reads it again. [The fix for buckets](storage-transient-404-hides-archived-history.md) omits directories.

**Failed attempt.** Treating a directory like a bucket passed the test, but reads alone then never found a deleted object. By reading, the listing that
follows within 5 s would also take the empty mount point for a loss. A fix must restore files to the catalog of a running node.

**Fix.** For a directory too, only a listing makes a gap, and that is now reversible. The catalog remembers the missing files, requests one of them every 5 s,
and lists the archive again if it exists. A file that has returned with its size fills its gap. After a read has led to a listing without any known
file, a directory receives no upload for an hour, because the mount would hide it.

**Cost.** The repair of a deleted object starts up to 5 s later. One request per 5 s and group while a file is missing.

**Test.** `qcx-archive`: `history_returns_when_its_volume_is_mounted_again`, `empty_mount_point_receives_no_upload`,
`mount_point_that_the_periodic_listing_finds_empty_receives_no_upload`.
