Superseded in part by [voting from a checkpoint](../voting-from-a-checkpoint.md), which lets the first replaced disk vote earlier.

# Four disk replacements in turn lost old outcomes (K13)

Found by a model-run test of storage. Each disk was replaced once the previous node served again.

**Cause.** A replica with a new disk voted and answered as soon as it had a checkpoint, so it looked recovered without any
history.

**Fix.** A rejoining replica votes only after history has everything below its checkpoint. A replica that serves after a
replacement is therefore a full copy, and an early second replacement halts the group while two copies remain. If all three peers
keep answering that they lack a gap, it votes anyway; otherwise a venue that has lost a batch could never replace a disk.

**Cost.** The group tolerates no other fault during the backfill: at least 6 minutes per 16 GiB at the default rate, and longer
under load. A restart with an intact log is not delayed.

A start after `qcx recover` [waits too](storage-backfill-from-archives-delays-voting.md).

**Test.** `qcx`, `cli`: `second_replaced_disk_votes_only_after_a_backfill`. `qcx-replica`, `storage`:
`backfill_ends_with_a_gap_only_if_every_peer_lacks_it`.
