# A log's timestamps decreased after a power loss

**Found** by the simulator: `--move-shard --seed 930009711` fails `FairOrder`. **It is open.**

**Cause.** Two clocks ran ahead, and the log clocks followed them. All four nodes then lost power, and restarted with correct clocks. A request B had timestamps of 667 ms that committed only after the restart.
The new logs gave a later request A timestamps of 251 ms. A restarted log's clock passes the committed horizon, but not the timestamps in uncommitted blocks.

B arrived first and executed first, so this run has no overtake in real time. The invariant is stated in timestamps, and the check is kept.

**No fix was attempted.** The log clock could also pass the replica's own watermarks in the blocks of its write-ahead log. That would not cover a block that only its peers hold.

**Test.** `known_issue_timestamps_decrease_after_a_power_loss_with_earlier_clocks`.
