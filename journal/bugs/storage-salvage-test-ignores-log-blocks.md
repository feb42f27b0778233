# A salvage test failed if its node stopped with unstored blocks

**Found** by a run of the command-line tests on an overloaded machine: a plan had the height 499, and the salvage 442.

**Cause.** By reading, the test required both to be equal. A salvage reports the stored batches, and a plan also counts the certified blocks of the write-ahead log.

**Fix.** The plan after the damage must equal the plan before it, which must reach the salvage's height.

**Test.** `salvage_of_a_pruned_node_starts_from_an_archived_checkpoint_and_repairs_archived_batches`.
