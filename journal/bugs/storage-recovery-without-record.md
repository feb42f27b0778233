# A node served an abandoned chain if its recovery had no record

Found by a model-run review of the backup fixes. Without `recoveries.toml`, a node restored the abandoned batches, installed a peer's
checkpoint above them, and became ready with two chains. 0.2.0 did not write that file, and an operator can fail to copy it.

**Cause.** Nothing compared the batches on a disk with those that the node added.

**Fix.** The history stage checks the hash chain and stops the node at a break, with the remedy. A recovery starts a new epoch, so a
bisection finds the few links that can be broken. It also compares a stored header with that of a checkpoint or of execution. The end of a backfill, and `/ready`,
wait for the check. It keeps no state, so a crash cannot skip it. Truncating automatically was rejected: the archive may be the only record of the lost receipts.

**Cost.** From epoch 3 on, each start reads about 60 headers per committee change, also from the archive.

**Remains.** `restore`, `audit` and `export` accept such a backup while it is offline. They cannot do otherwise: every file that they read is the same after
three key rotations without a recovery. By reading, a replica that needs no checkpoint can answer for as long as the check's archive reads take.

**Failed attempt.** `restore` refused a backup if the committee was three or more epochs ahead of its last batch and of every recorded recovery. That refused the
abandoned backup, but also an intact one after three key rotations on real nodes. After a loss of all disks, that may be the only copy of the history.
Requiring three different seats would still refuse a rotation of all operators' keys. A fix needs the signed committee change to name the surviving heights,
which changes the format and cannot cover earlier recoveries.

The check has [four open bugs](storage-chain-check-limits.md).

**Test.** `qcx`, `cli`: `node_without_the_recovery_record_refuses_an_abandoned_backup_or_archive`,
`known_issue_recovery_without_a_record_does_not_truncate_a_backup`.
