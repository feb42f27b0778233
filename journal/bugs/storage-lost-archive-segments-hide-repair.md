# Markers of lost segments hid their repair

Found by a model-run test of storage and archives. The audit failed on a node that had fetched everything again.

**Cause.** The shortest segment at a height was the only one that a read tried.

**Fix.** A read tries the others too, and the markers of missing files are removed.

**Test.** `qcx-storage`, `history`: `repair_that_is_longer_than_the_damaged_segments_is_read_after_a_restart`.
