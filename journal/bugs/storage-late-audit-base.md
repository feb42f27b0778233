# One faulty peer could make a replica accept a late audit base (K21)

**Found** by reading.

**Cause.** An honest peer offered its earliest checkpoint from the retention height on, although it could replay to an earlier one. A faulty peer only had to sign the same. The new disk was then ready, and further replacements could lose the earlier state.

**Fix.** A replica with an earlier checkpoint or the first batch offers only the checkpoint at the requested height, or the one that `qcx prune` has computed and recorded in `<height>.common-base`. So the honest signer can audit no more than the new disk.

| option | result |
| --- | --- |
| Wait for the third peer, and refuse if it offers an earlier one | A faulty third peer could block every new disk. |
| Accept the late one, and replace it when two peers offer an earlier one | `/ready` would still permit the next replacement meanwhile. |

**Cost.** After an approval, a replica that downloads a checkpoint is ready only once two peers have run `qcx prune`, as the manual already said. A peer of 0.4.0 still offers late ones.

**Test.** `replica_that_can_replay_to_the_retention_height_offers_no_later_audit_base`.
