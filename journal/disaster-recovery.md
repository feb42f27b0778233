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
