# A node served an abandoned chain if its recovery had no record

Found by a model-run review of the backup fixes. Without `recoveries.toml`, a node restores the abandoned batches, installs a peer's
checkpoint above them, and becomes ready with two chains. An offline `restore`, `audit` or `export` accepts them too. 0.2.0 did not write that file,
and an operator can fail to copy it.

**Cause.** Nothing compares the batches on a disk with those that the node adds. Offline, every file is the same as after key rotations without a recovery.

**Failed attempt: a check in the node.** From epoch 3 on, each start bisected the stored headers for a break of the hash chain at a change of epoch, and stopped
the node at one. A rejoin and `/ready` waited for it. It was removed after a model-run test found two regressions and two omissions:

- If 0.2.0 had recovered a venue from a backup older than its archives, every replica had two chains, so the upgrade stopped all four nodes.
- A replica without its log did not vote during an archive outage.
- An archive that was imported late could put an abandoned segment between current ones, which the bisection skipped. Bisecting those ranges too reads every header at each start.
- A gap hid the break, so a restarted replica voted for 2 s until its backfill.

**Failed attempt: a check in `restore`.** It refused a backup if the committee was three or more epochs ahead of its last batch and of every recorded recovery. That refused the
abandoned backup, but also an intact one after three key rotations on real nodes. After a loss of all disks, that may be the only copy of the history.

**Fix.** That check lacked a remedy, and any record of ordinary rotations. `recoveries.toml` now lists both kinds of change. Three consecutive changes
that keep their names and ascend by seat, as every recovery's do, need an entry. Without one, a restore and a start refuse a backup, a directory or an archive that
ends before them, before they copy or import anything. The operator copies the file or appends the entry, so an only copy stays usable.

A directory's epoch is that of its `.committee` file, and an archive that the disk already lists is not checked. So an upgrade stops no node that has run since the changes.
An unreachable archive is neither checked nor imported. A backup without a manifest now also takes its epoch from its `.committee` file;
otherwise an entry for a recovery by 0.2.0 would truncate the later backups of that release.

Later model-run tests found three commands without the check: an audit, an export, and a recovery, which imported the archive. They make it now.
An audit and an export also refuse a history whose last batch a recorded recovery has abandoned. `--data-directory` still reads it, for the settlement of lost receipts.

**Cost.** One manual entry if an earlier release rotated three seats in order and an older backup or archive is then used. Earlier builds cannot read a file with `[[rotations]]`.

**Not covered.** Two chains that 0.2.0 has already mixed on one disk stay there, and the audit reports them
([a node now refuses them](../old-stored-data.md)). The first attempt above failed on them. The check needs a current `committee.toml`.

On processes, 0.2.0 recovered beside a slow, newer archive, and traded until it had archived the new chain too. After the upgrade, the resubmission of an executed order got "never executed".
That release never stored the new chain's batches at those heights, so no fix can restore the outcome; it can only answer that it is unknown.

**Attempt that was not kept.** With an entry in `recoveries.toml`, the first start also renamed each segment above the surviving height whose last batch has a former epoch, locally and in the archive, and rebuilt the index.
The answer became unknown, and the venue traded, but no node was ready again. By reading, it is unsafe for every other recovered venue: a handwritten entry with a low height, or without a group, would
remove intact history from all nodes at once, and the start reads every archived segment since the recovery. It also leaves the archived index files and retained checkpoints of the lost chain.

**Test.** `qcx`, `cli`: `node_without_the_recovery_record_refuses_an_abandoned_directory_backup_or_archive`, `restore_needs_the_record_of_a_later_recovery`,
`audit_and_export_refuse_the_directory_of_an_abandoned_chain`,
`backup_restores_after_rotations_that_resemble_a_recovery`, `record_does_not_truncate_a_later_backup_without_a_manifest`. `qcx-replica`, `storage`:
`recovered_history` covers both regressions.

A later model-run test confirmed that the reproduction with an archive now stops at the correct refusal.
