# A briefly unmounted archive hides its history until a restart (open)

Found by a model-run test of the storage fixes. All four directory archives were empty mount points for 4 s during a lookup. Afterwards no node was ready,
and the lookup stayed unavailable. A restart repairs it, and no data is lost.

**Cause.** A read that finds no file makes the segment a gap, and nothing reads it again. [The fix for buckets](storage-transient-404-hides-archived-history.md) omits directories.

**Failed attempt.** Treating a directory like a bucket passed the test, but reads alone then never found a deleted object. By reading, the listing that
follows within 5 s would also take the empty mount point for a loss. A fix must restore files to the catalog of a running node.

**Test.** `qcx-archive`: `known_issue_empty_mount_point_counts_as_lost_history_until_a_restart`.
