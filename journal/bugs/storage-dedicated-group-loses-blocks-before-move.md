# A dedicated group lost its first blocks before the move

**Found** by a model-run test of nodes and disks. After four new disks in turn and a restart of all nodes, no replica voted, and the move then stopped the shard.

**Cause.** Without a state, a replica writes no history. Its write-ahead log held only the blocks for which it had voted, so a fetched block was only in memory.

**Fix.** A dedicated replica that has executed nothing writes each fetched block to its write-ahead log before it commits it. The record that lets it vote follows those records.
We rejected a group that stays idle until the move: a replica with a new disk needs three new views to rejoin safely, so that needs a new safety rule.

**Cost.** Those blocks are written twice.

**Test.** `dedicated_group_survives_new_disks_and_a_restart_before_the_move`.

The fix exposed an older mistake, in one of 10,000 simulated moves (seed 92007049, `SentBeforeDurable`). A rejoining replica's record has no voting state, but counted as a reservation of
proposal views, so the replica could propose before its new state was synced. Such a record now reserves nothing: `record_of_a_rejoining_replica_reserves_no_proposal_view`.
