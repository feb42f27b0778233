# A dedicated group lost its first blocks before the move

**Found** by a model-run test of nodes and disks. After four new disks in turn and a restart of all nodes, no replica voted, and the move then stopped the shard.

**Cause.** Without a state, a replica writes no history. Its write-ahead log held only the blocks for which it had voted, so a fetched block was only in memory.

**Fix.** A dedicated replica that has executed nothing writes each fetched block to its write-ahead log before it commits it. The record that lets it vote follows those records.
We rejected a group that stays idle until the move: a replica with a new disk needs three new views to rejoin safely, so that needs a new safety rule.

**Cost.** Those blocks are written twice.

**Test.** `dedicated_group_survives_new_disks_and_a_restart_before_the_move`.
