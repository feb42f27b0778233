# Open bugs of the chain check

Found by a model-run test of [the check](storage-recovery-without-record.md). The first two are its regressions. It stays, because without it a ready node
answers from abandoned batches. The tests are in `qcx-replica`, `storage`.

**An upgrade can stop every node.** If 0.2.0 recovered a venue from a backup that was older than its archives, every replica has two chains and now exits.
The error told each operator to move the directory away, which would have removed every copy of the state. It now says to keep the directory in that case.
With empty archives, trading resumed, but without the archived history and without `/ready`. A downgrade also worked. A fix must identify the abandoned segments and fetch
their replacements, which no peer may have. `known_issue_abandoned_batches_of_an_earlier_release_halt_every_replica`.

**An archive outage blocks a rejoin.** From epoch 3 on, a replica without its log votes only after the check, which reads the archive. It also logs about 30 warnings
per second. If another operator stops meanwhile, the group halts. `known_issue_archive_outage_blocks_a_rejoin_from_epoch_3`.

**The bisection misses an abandoned segment between current ones.** It assumes that epochs never decrease, but an archive that is imported late can overlap
backfilled segments. The node is then ready, and only `qcx audit` fails. `known_issue_chain_check_misses_an_abandoned_batch_between_current_ones`.

**A gap hides the break until its backfill.** A restarted replica with a log voted and served for 2 s before it stopped again. It was never ready.
`known_issue_gap_hides_an_abandoned_batch_until_its_backfill`.

The last two need a missing `recoveries.toml`. Neither showed a wrong answer to a client.

**Failed attempts.** Ending the backfill without the check passed the second test, but lets a replica vote and answer with unchecked batches. Bisecting ranges
of one epoch too passed the third, but reads every header of the history at each start. The first and the last bug have had no attempt.
