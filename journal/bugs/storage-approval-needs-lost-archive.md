# No node can approve a recovery if a lost archive held the last 3 s of history (open)

Found by a model-run test of the restore fixes, with two groups, `retained_local_bytes = 0` and a `checkpoint_interval` of 1000. After all disks and
archives were lost and current backups restored, every `approve` failed with `history lacks the batch at height N`.

**Cause.** `approve` searches the batches of the last `MAX_OUTCOME_DELAY` for credits without an outcome. A node archives everything beyond
`retained_local_bytes` that is below its older checkpoint, and a backup omits archived files.

**Failed attempt.** Ending the search at the first missing batch passes the test below, but accepts a credit whose debit is lost:
`credit_in_a_missing_recent_batch_does_not_pass_the_check` fails with it.

**Not tried.** Keeping those batches on the local disk, which needs the times of batches in `qcx-archive`, or reading the pending credits from the checkpoint.

**Test.** `qcx-replica`, `storage`: `known_issue_approval_needs_the_last_seconds_of_a_lost_archive`.
