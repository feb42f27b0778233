# No node could approve a recovery if a source group had no recent checkpoint

Found by a model-run test of the debit reports, which caused it. The archives were lost, and `approve` needed the batch of an old credit.

**Cause.** A report listed only the debits of the newest checkpoint, and a quiet group takes none.

**Fix.** It also lists those of the later stored batches. It counts if any verified header in the plan reaches its height, because the surviving tip extends them all.

**Cost.** `join`, `approve` and `apply` decode the outcomes above the checkpoint once more.

**Test.** `qcx`, `cli`: `approval_reads_no_old_credit_whose_source_group_has_no_checkpoint`.
