# A restore kept the marker of an earlier `join`

Found by a model-run test of [the backup during a recovery](operator-recovery-remedy-needs-refused-backup.md). A node joined a plan with an empty directory and then restored a backup.
After one flipped bit, its next backup exited with 0 and held at most 1 of 23 events.

**Cause.** `recovery.joined` still held height 0, so the backup took any damage for a torn write above that height.

**Fix.** A restore removes the marker. **Cost.** None.

**Test.** `qcx`, `cli`: `restore_removes_the_height_that_an_earlier_join_recorded`.
