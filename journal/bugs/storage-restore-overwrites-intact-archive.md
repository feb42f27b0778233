# A restored node overwrote an intact archived segment

Found by a model-run test of storage and archives. It uploaded the backup's damaged copy.

**Cause.** Neither the restore nor the upload verified the file.

**Fix.** Both do, and a damaged file is not archived.

**Test.** `qcx-archive`: `damaged_segment_does_not_replace_the_archived_one`.

The original reproduction rejects this fix, because it looks for the backup's object under a name without the hash. A second tester
confirmed that. The script passes with the new name.
