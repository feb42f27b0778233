# Damage to the log's last write erased a vote

Found by a model-run review of the log. Recovery dropped the damaged group, and the replica went on as if it had not voted.

**Cause.** Nothing showed whether the last group had been synced, so damage looked like a torn write.

**Fix.** After each fsync, and before the vote leaves, the log writes one page of an incomplete next group. Recovery already
requires the predecessor of an incomplete group to be intact, so the format is unchanged and older releases read it.

**Rejected.** Rejoining after every torn write would halt a group whose nodes lose power together. A second fsync would double the
delay of a vote, so a power loss that drops the marker, together with damage to that very group before the next start, is still
taken for a torn write. **Cost.** One more direct write of 4 KiB per fsync. In a loop of 200 on an overloaded machine, its
median was 0.18 ms, beside 0.51 ms for a write with its fsync. The effect on order latency was not measured.

**Test.** `qcx-storage`, `wal`: `damage_is_never_taken_for_the_end`.

**Open.** `known_issue_damage_after_the_loss_of_the_end_marker_is_taken_for_a_torn_write` shows the remaining case. A torn write
can leave the same bytes, so no reader can distinguish the two without the second fsync.
