# History was archived below an unmounted volume

Found by a model-run test of storage and archives. After the volume returned, the node was ready with a gap.

**Cause.** An upload created the missing directories, and the local file was then deleted.

**Fix.** Each request needs the location to exist. Because an empty mount point exists too, an upload also needs the newest
archived file to be there, until the hourly comparison declares it lost.

**Cost.** Local history grows while the volume is missing.

**Test.** `qcx-archive`: `absent_archive_directory_is_an_outage_and_is_not_created`, `empty_mount_point_receives_no_upload`.
