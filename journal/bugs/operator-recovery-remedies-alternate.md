# Two remedies of a disaster recovery undid each other

Found by the seeded test of recovery sequences (seed 4). Every plan was refused, so no money was created, but the
recovery never finished.

**Cause.** After a group had been cut below an unbacked credit, the other nodes were told to restore that holder's
backup. The restore added the archived batches above the cut, and with them the credit.

**Fix.** That advice names `--below-height` if the holder's tip is the end of its stored history.

**Test.** `QCX_RECOVERY_SEEDS=4` with `cli/recovery_sequences.rs`. The failure depended on timing.
