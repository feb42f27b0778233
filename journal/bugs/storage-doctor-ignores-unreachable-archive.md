# An unreachable archive counted as complete history

**Found** by a model-run test of the operator's tools. The archive volumes of all nodes disappeared. `qcx doctor` found no problem, and called a disk replacement safe.

**Cause.** One successful listing marked the archive as verified until the next start.

**Fix.** A failure of the request that checks one archived segment every 5 s makes the history unverified, as it is before the first listing. The node keeps trading, and tells its peers that its history is in doubt.

**Cost.** `/ready` fails during an outage of an archive that holds a segment.

**Test.** `history_is_unverified_while_its_archive_is_unreachable`.
