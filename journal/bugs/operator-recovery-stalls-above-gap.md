# A recovery never traded if only one disk was above a gap

Found by a model-run test of the operator's tools. One operator had a recent backup, and the archives with the batches below it were lost. Every step succeeded and replaced the keys, but no order executed.

**Cause.** The other replicas could reach the tip neither by blocks nor by a checkpoint, which needs two signers. `approve` checked only the disks' epochs, and compared blocks only in a venue of several groups.

**Fix.** A tip names its disk's highest missing height. `approve` requires that three participants reach the surviving tip through a checkpoint of two holders and the consecutive batches of any holder.
Otherwise it names the existing remedy, a copy of the holder's backup. File names do not show damage, so each node also reads those of its batches that the three need: in `approve`, and in `join` once three have joined.
With only the former, a later model-run test got a quorum of approvals before the holder refused. The check only refuses, so it cannot affect safety.

**Cost.** A plan of this build is unreadable for earlier ones. The height is the participant's own claim. If no two disks share a checkpoint, `approve` reads the history above the third disk's height.

**Test.** `qcx`, `cli`: `tip_above_a_gap_must_be_copied_to_a_second_node`, `only_surviving_disk_is_copied_despite_an_old_damaged_batch`.
