# A backup replaced its intact segment with a damaged one

Found by a model-run test of the backup fixes. A node repaired a batch into a new segment and archived that one. The next backup
exited with 0, and did not restore without the archive.

**Cause.** The backup listed the damaged local segment, because the archive had the repair. The earlier object of that name was dropped.

**Fix.** A backup holds no damaged file. It stores each range of a damaged segment's intact records as a segment of its own, so
the earlier object stays under its name. **Cost.** Those records are in memory during the backup.

**Test.** `qcx-archive`: `segment_with_an_archived_repair_does_not_replace_the_intact_object`.
