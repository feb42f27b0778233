# Salvaging the only disk, and backups that must not end silently

**Problem.** With three disks lost, one flipped bit in the fourth's open segment hid every later batch, although each was intact and certified. A related disk, which lacked only the
batch at its checkpoint's height, could not be backed up, and a recovery needs that backup. Model-run tests of the operator's tools found both.

| option | result |
| --- | --- |
| Let a node's start scan past damage | Built earlier and reverted with [five regressions](bugs/storage-restart-deletes-batches-behind-damage.md). A frame's checksum has no secret, so a client's bytes became a batch. |
| Give frames a secret or a height | A new format, which does nothing for the files that exist. |
| Let `join` read behind damage | The node's start, the backup and the audit would then see another history than the plan. |
| An offline command that stores what it can prove | Chosen. Afterwards the directory is an ordinary one, so no other code changes. |

**Design.** `qcx salvage` treats the disk as an untrusted peer. At every byte offset that looks like a frame header, it decodes the payload and runs the backfill's `verify_batch`.
It needs neither the frame's checksum nor its position, because the certificate names the height. For the same reason the source does not matter, and `--from` was nearly free. It closes the case
that the first plan had given up: damage above the newest checkpoint, where an older backup has the damaged batch and the disk has all later ones.

Two things were not in the first plan:

- **A valid certificate does not mean the current chain.** A `.damaged` file outlives a recovery. So a batch must be the parent of its stored successor. Without a successor, it must not be abandoned according to
  `recoveries.toml`, and must extend its stored predecessor.
- **Storing only what a replay can reach is not enough.** A sealed segment can already have a gap above the checkpoint, and `join` then refused the disk for good. The command stores everything, and then renames
  what lies above the first such gap. One rule covers both cases, and a later run finds those files again.

**The checkpoint's batch.** Nobody knew whether a restore and a start need it. The restore did, by the same off-by-one as the backup; the start does not. Both now need it only if it is the last batch.

**Two more ways in which a backup or restore misled.**

- After `join`, a backup accepted any damage in an open segment above the joined height, as a torn write. Files that an operator copied in afterwards then ended silently at later damage. An earlier fix had removed
  the marker in one such path, the restore. Accepting only damage directly above that height would still miss a copy that is damaged exactly there. The marker now holds the hash of each open segment that `join` read.
- A failed restore suggested `--below-height` with the first missing height. That limit can drop the newest checkpoint, and the replay then needs older batches, which may be missing too. Predicting this would repeat
  the restore's logic, and archived damage shows only when it is read. So the restore tries its own suggestion until one succeeds. A failed restore costs a few more copies.

An interrupted upload to a directory left a partial file that no listing showed. The next backup, and the archive's next listing, remove those.

**Limits.** A batch above the newest checkpoint that no copy has still ends the chain. The command decodes every record of every source, so it takes about as long as reading them.

**Tests.** `qcx`, `cli`: `salvage::*`. `qcx-storage`: `scan_finds_every_record_that_a_damaged_byte_leaves_intact`. `qcx-archive`: `backup_during_a_recovery_*`, `restore_suggests_a_height_limit_that_succeeds`,
`next_upload_removes_the_partial_files_of_an_interrupted_one`.
