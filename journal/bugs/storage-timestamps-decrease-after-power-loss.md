# A log's timestamps decreased after a power loss

**Found** by the simulator: `--move-shard --seed 930009711` failed `FairOrder`.

**Cause.** Two clocks ran ahead, and the log clocks followed them. All four nodes then lost power, and restarted with correct clocks. A request B had timestamps of 667 ms that committed only after the restart.
The new logs gave a later request A timestamps of 251 ms. A restarted log's clock passed the committed horizon, but not the horizon of a block that could still commit.

**Fix.** When a replica begins to vote, it applies each branch of its write-ahead log's blocks to a copy of the sequencer. Its log clock passes the highest clock floor that results.

**Why that suffices.** A block that commits has three voters, and each wrote it before its vote. So two of any three honest logs restart at or above its horizon, even if only the fourth replica holds the QC.
That horizon is at least the fair time of each request B that the block sequences. A request that is logged after the restart therefore cannot have three honest timestamps below all of B's.

**Safety.** No rule for votes, locks or commits changes, and the log clock could already step forward at any time. The write-ahead log holds only blocks that this replica voted for or that have a QC, so their segments are authentic.
Three logs must reach a horizon, and two a fair time, so one faulty operator cannot raise the floor.

**Rejected.** The clock could pass the replica's own timestamps in those blocks instead. One wrong clock would then survive its correction, and a new operator would inherit the far-future time of a faulty predecessor in its seat.

**Cost.** One copy of the sequencer for each branch, at a restart. A wrong time that three logs share now persists from a replica's vote, instead of from the commit.
If only one replica voted, only its log clock stays ahead, until its next restart.

**Tests.** `restarted_logs_pass_the_time_of_a_block_without_a_known_qc` fails without the fix.
