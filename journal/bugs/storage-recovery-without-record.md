# A node serves an abandoned chain if its recovery has no record (open)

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
Requiring three different seats would still refuse a rotation of all operators' keys. A fix needs the signed committee change to name the surviving heights,
which changes the format and cannot cover earlier recoveries.

**Test.** `qcx`, `cli`: `known_issue_node_without_the_recovery_record_accepts_an_abandoned_backup`,
`known_issue_recovery_without_a_record_does_not_truncate_a_backup`. `qcx-replica`, `storage`: `recovered_history` covers both regressions.
