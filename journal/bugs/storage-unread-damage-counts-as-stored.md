# A damaged batch counts as stored until it is read (open)

This remains of [K11](storage-damaged-history-is-not-noticed.md). `/ready` passes until the scrub, a lookup or a peer reads the batch.
The scrub omits the archive. No damaged record is served, and `qcx audit` finds it.

**Cause.** Stored heights come from file names.

**Why it is open.** Only a read finds damage, which can occur right after the previous read, so some delay always remains. Readiness
that waits for a pass would add 17 minutes per 16 GiB to each restart. A scrub of the archive was not attempted: at peak, history
grows faster than the scrub reads, and each pass would download all of it.

**Test.** `qcx-archive`: `known_issue_damaged_local_batch_counts_as_stored_until_the_scrub`,
`known_issue_damaged_archived_batch_counts_as_stored_until_it_is_read`.
