# A second recovery abandoned archived batches if the backup preceded the first

Found by a model-run test of the procedures. The archives reached height 414, the restore ended at 28, and a confirmed deposit was lost.

**Cause.** The height at which the first recovery had cut the backup's chain also limited the archive, which holds only the current chain.

**Fix.** A restore truncates the backup's files first, and then continues with the archive. It also removes abandoned files from an archive that
was not mounted during an earlier, failed attempt.

**Cost.** None.

**Test.** `qcx-archive`, `archive`: `backup_of_an_abandoned_chain_continues_with_the_archive`.
