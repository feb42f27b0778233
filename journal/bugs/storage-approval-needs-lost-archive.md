# No node could approve a recovery if a lost archive held the last 3 s of history

Found by a model-run test of the restore fixes, with two groups, `retained_local_bytes = 0` and a `checkpoint_interval` of 1000. After all disks and
archives were lost and current backups restored, every `approve` failed with `history lacks the batch at height N`.

**Cause.** `approve` searches the batches of the last `MAX_OUTCOME_DELAY` for credits without an outcome. A node archives everything beyond
`retained_local_bytes` that is below its older checkpoint, and a backup omits archived files.

**Failed attempt.** Only ending the search at the first missing batch accepts a waiting credit whose debit is lost.

**Fix.** At a missing batch, the search continues in the newest checkpoint. Every batch above that checkpoint has been read, so a missing one is not above it.
In the checkpoint, each of its requests has one of three states:

- It was rejected or skipped, and has no effect.
- It has executed, even if its shard lags and no header shows that yet. A credit is then among the shard's credited indexes, each of which needs two
  operators' reports of its debit, or else its batch. A move has frozen the shard.
- It waits for its `after`. It is then checked like a request of a stored batch.

**Cost.** None. A credit in a lost batch still fails the approval unless two operators report its debit.

**Test.** `qcx-replica`, `storage`: `approval_does_not_need_the_last_seconds_of_a_lost_archive`, `credit_in_a_missing_recent_batch_does_not_pass_the_check`.
On processes, the recovery succeeded in three of three runs, and was refused in two of two with a lost debit.
