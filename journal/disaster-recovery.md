Superseded in part: [anchor votes](anchor-votes.md) now selects the block from which a group continues.

# Restarting a venue from backups

## Problem

After all four operators restored a backup, no replica had a write-ahead log. Each waited for a QC that
only the other three could form, so the venue never became ready. A backup also lacked the blocks that
were only in the log, so even a backup of stopped nodes could miss a receipt.

## Options

| Option | Result |
| --- | --- |
| Restore the write-ahead log as the live log | Not built. An operator who restores last week's backup would silently contradict a week of votes. |
| Sign a timeout certificate offline for a view far ahead | Not built. A faulty operator that kept the lost chain could still present its QCs and headers, so every replica would need a permanent list of abandoned views, also after its next lost disk. |
| Rotate the keys, and vote offline for one empty block in the new epoch | Implemented. Ordering did not change: a replica already refuses an earlier epoch's QC above a later epoch's. Lost headers and transfer proofs have retired signers. |

The tip is the highest QC whose block its holder voted for. The first idea, the highest QC in any log,
could select a block whose requests nobody has.

Backups of different groups end at different times, so a transfer's credit can survive without its debit.
Repeating the debit is not possible in general, because the balance may be gone. `approve` refuses such a
plan instead, and `restore --below-height` cuts the destination back to a segment boundary.

The first version of the plan file did not authenticate the new keys, so whoever passed the file on could
have replaced those of a seat that never approves. The former key now signs them.

The anchor first took the view right after the tip. Its QC then committed in the new epoch, so replicas with
older backups refused the former epoch's blocks and never reached the tip. It now skips a view.

## Backups that were taken under load

All tests had backed up idle nodes. A review suspected that a surviving disk could lack a request of its tip's ancestor. Scripting that
in the simulator confirmed it, and reading the merge showed a far more likely stall of the same kind.

| fault | evidence | fix |
| --- | --- | --- |
| A replica votes for a block while it lacks a request that an ancestor sequences. That block became the tip. | No receipt within 10 s, at the first seed. | The tip is the highest certified block whose sequenced requests are all on the disk, by a replay of the sequencer. A disk whose tip is therefore lower does not count as stopped. |
| A running node's backup has no write-ahead log, so nobody holds the requests that its last block leaves pending. The next block would sequence them. | No receipt within 10 s. | The anchor discards all pending requests. It is marked by four segments with a watermark of 1 ns, which no honest author signs. |
| The tip can be a certified block that the lost chain abandoned. A debit at that height then seemed to survive. | The command-line test approved such a plan once in six runs. The cause is inferred from its heights. | A debit above the last stored header must be in one of the tip's own blocks. |

Making a vote wait for its ancestors' requests would also fix the first, but puts a fetch on the commit path.

An operator that takes no part keeps its key, and can vote again in a view of the lost chain. A vote of the lost chain that was still
in transit then became evidence against it in the simulator. [A timeout certificate](bugs/k6-recovery-plan-checks.md) now ends those views.
