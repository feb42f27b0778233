# A backup skipped the segment of a replaced disk

Found by a model-run test of the operator's tools. The restore lacked the newest deposit.

**Cause.** The backfilled segment had the old name and less padding, and only larger files were copied.

**Fix.** Files are compared by hash. See [the design](../verified-backups.md).

**Test.** `qcx-archive`: `smaller_segment_of_the_same_name_is_copied`.
