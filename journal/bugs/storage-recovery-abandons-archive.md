# A recovery without a backup abandoned the whole archive

Found by a model-run test of the procedures. Four empty directories joined beside archives that reached height 352, and the venue restarted from genesis.

**Cause.** A plan holds the heights of the directories. It ignores later archived batches, because `restore --below-height` omits them on purpose.

**Fix.** Such a restore leaves a marker. Without it, `approve` refuses if the node's archive has the current chain's batch after the surviving height, and
names the command that restores it. A dedicated group whose move is lost is exempt.

**Rejected.** If `join` restored the archive itself, operators could not empty a dedicated group whose move is lost.

**Cost.** One listing and one read of each archive in `approve`.

**Test.** `qcx`, `cli`: `recovery_without_a_backup_keeps_the_archived_batches`.

A later model-run test confirmed that the reproduction with an archive now stops at the correct refusal.
