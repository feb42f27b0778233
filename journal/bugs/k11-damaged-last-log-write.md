Superseded by [the parity page](../write-ahead-log.md#damage-to-the-last-group).

# Damage to the log's last write erased a vote

Found by a model-run review of the log. Recovery dropped the damaged group, and the replica went on as if it had not voted.

**Cause.** Nothing showed whether the last group had been synced, so damage looked like a torn write.

**Fix.** After each fsync, and before the vote leaves, the log writes one page of an incomplete next group. Recovery already
requires the predecessor of an incomplete group to be intact, so the format is unchanged and older releases read it.

At first the marker was not synced, so a power loss that dropped it, followed by damage to that very group, still erased the vote.
The marker now has its own fsync before the vote leaves. **Safety:** every statement that was sent has a durable marker or successor
behind its group, so a group without either holds none, and may be dropped.

**Rejected.** Rejoining after every doubtful tail would halt a group whose nodes lose power together, because a rejoin needs three peers
that have their votes. **Cost.** One more write of 4 KiB and one more fsync per write of the log. In a loop of 200 on an overloaded machine, the
write took a median of 0.18 ms, and 0.51 ms with its fsync. The effect on order latency was not measured.

**Test.** `qcx-storage`, `wal`: `damage_is_never_taken_for_the_end`, `damage_after_a_power_loss_is_not_taken_for_a_torn_write`.
