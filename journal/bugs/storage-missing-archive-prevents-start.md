# A node did not start without its archive directory

Found by a model-run test of storage and archives. It exited, whereas it trades without an S3 archive.

**Cause.** The directory was resolved once, at the start.

**Fix.** It is resolved for each request.

**Test.** `qcx-archive`: `absent_archive_directory_is_an_outage_and_is_not_created`.
