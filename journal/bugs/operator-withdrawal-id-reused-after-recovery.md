# A withdrawal got the ID of a lost one

**Found** by a model-run test of the operator's tools. After a recovery from an older backup, a new withdrawal had the ID `0-3` of one that was already paid, so a custodian would never pay it.

**Cause.** The ID is the shard and the sequence number, and the recovered shard counted on from the backup.

**Fix.** At a recovery's anchor block, each shard raises its sequence number by 10^13, or to the epoch times 10^13 if that is more. Two recoveries from one backup differ in
their epochs. Earlier IDs and the format of IDs do not change.

Putting the header's epoch into the ID would have changed the IDs of every venue that has rotated a key. Tying the step to rules version 3 would have missed a recovery from a backup that
precedes the activation. So the anchor itself carries the rule, in a new watermark, and an anchor of 0.2.0 replays as before.

**Cost.** Sequence numbers have a gap at each recovery. The guarantee assumes fewer than 10^13 events per shard. From epoch 901 on, a recovery gives numbers above 2^53.
Feed indexes must have no gaps, so they are still reused.

**Tests.** `recovery_keeps_surviving_ids_and_reuses_no_lost_id` on real nodes, and `no_two_recoveries_share_a_sequence_number`.
