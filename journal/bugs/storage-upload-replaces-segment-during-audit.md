# An audit failed while the node replaced an archived segment

Found by a model-run test of the procedures, after two restores of one backup.

**Cause.** A local segment had the name and records of an archived one, but other padding. Its upload changed the size that the audit had listed.

**Fix.** The node compares the records. If the archived ones are intact and equal, it only deletes the local file.

**Cost.** A download instead of an upload in that case.

**Test.** `qcx-archive`, `archive`: `archived_segment_is_replaced_only_if_its_records_differ`.
