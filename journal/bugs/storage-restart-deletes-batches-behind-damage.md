# One damaged record of an open segment hides the later batches (superseded by [the salvage](../salvage.md))

Found by a model-run test of the operator's tools. Three disks were lost, and one bit of the fourth's open segment was flipped, far below its checkpoints.
`join` reported an intact batch as missing. The restart that `backup` advised then deleted the segment, which was the last copy.

**Cause.** The scan of an open segment ends at its first damaged record. A restart sealed that prefix, and removed the file if the prefix was empty.

**Partial fix.** A restart renames such a file to `.open.damaged`. Sealing a prefix leaves the later bytes in the file, as before. No command reads them, so only peers or a backup can supply those batches.

**Failed attempt.** Commit e054595f let the scan pass damage: at the offset that the damaged header states, or else at the first frame from which consecutive sizes lead to the end of the file.
A restart copied the later records to their own segments. It was reverted after a model-run test found five regressions:

1. After a plain torn write, the scan read a size at a page boundary inside the torn record. A frame in a client's withdrawal address became a batch, and all four nodes exited at every start.
2. After one damaged header, a client's frames did the same on one node, because the path to the end of the file followed unverified sizes.
3. After `join`, a backup silently omitted all batches behind a damaged sealed record.
4. A restore accepted a backup whose open segment had lost batches below the checkpoint.
5. With one damaged batch above the checkpoint, the kept batches made `join` refuse the only disk for good.

A frame's checksum has no secret, so the storage layer cannot tell a client's bytes from a record. A fix must verify each salvaged batch's certificate as a backfill does, or change the frame format.

**Test.** `qcx-storage`, `history`: `restart_keeps_the_bytes_of_an_open_segment_whose_first_record_is_damaged`, `known_issue_damaged_record_of_an_open_segment_hides_the_later_ones`.
`qcx`, `cli`: `known_issue_damage_in_the_open_segment_of_the_only_disk_loses_the_later_batches`.
