# A restart deleted the intact batches behind a damaged one

Found by a model-run test of the operator's tools. Three disks were lost, and one bit of the fourth's open segment was flipped, far below its checkpoints.
`join` reported an intact batch as missing. The restart that `backup` advised then deleted the segment, which was the last copy.

**Cause.** The scan of an open segment ended at its first damaged record. A restart sealed that prefix, and removed the file if the prefix was empty.

**Fix.** The scan passes damage. It continues at the offset that the damaged header states. If the header is lost too, it takes the first frame from which
consecutive sizes lead to the end of the file, and computes that frame's height from its checksum. A restart copies the later records to their own segments,
and renames a file without an intact prefix to `.open.damaged`. During a recovery, a backup ends at the first gap above its checkpoint, because records behind a torn one are now kept.

**Rejected.** Taking any frame that verifies: a client can put one into a request. The first version required only the path to the end of the file, which a forged frame
has if a write stops right behind it. So a frame inside the stated size of a plausible header counts only if the checksum proves that size wrong.
Sealing the damaged record with the others: the store would report a torn batch as durable, and the segment would never be archived.

**Limits.** If a header is lost and the file has further damage or an unfinished write later on, the records between the two are not located. Their bytes are kept, and peers supply them.
A forged frame is accepted if a power loss drops the header of its record, keeps the frame, and drops everything after it.

**Cost.** A restart with damage writes the later records once more.

**Test.** `qcx-storage`, `history`: `damaged_byte_of_an_open_segment_loses_only_its_own_record` and the seven after it. `qcx-archive`, `archive`:
`backup_during_a_recovery_omits_the_records_behind_a_torn_one`. `qcx`, `cli`: `only_surviving_disk_is_copied_despite_damage_in_its_open_segment`.
