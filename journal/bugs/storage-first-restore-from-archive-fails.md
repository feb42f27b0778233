# A restore from the archive failed once

Found by a model-run test of the restore fixes. The node's archive had missed a disaster recovery. `qcx restore` with its location failed with "Object not found", and left the directory incomplete. A second run succeeded.

**Cause.** The restore listed the location, and then moved the archive's abandoned files away. That replaces a segment that spans the surviving height by a shorter one, but the restore read the old name.

**Fix.** A location without a manifest is listed again after that step.

**Cost.** One more listing.

**Test.** `qcx`, `cli`: `first_restore_from_an_archive_that_missed_a_recovery_succeeds`.
