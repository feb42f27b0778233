# Damaged history was found only by a read (K11)

Found by a model-run test of storage. A node with a corrupt old batch stayed ready and never repaired it.

**Cause.** Stored heights come from file names.

**Fix.** The history stage reads all local segments in a paced loop. A record that fails becomes a gap, which fails `/ready` and
is backfilled. A read also tries every segment that holds a height: before, a damaged segment that was shorter than its repair won
again after a restart.

**Rejected.** Readiness that waits for a whole pass would make each restart take up to hours. Archived files are verified before
their upload, and afterwards only by name and size. **Cost.** Reads of up to 16 MiB/s per node. The simulator runs no scrub,
because its timer never ends.

**Test.** `qcx-replica`, `storage`: `scrub_repairs_damage_that_no_lookup_reads`. `qcx-storage`, `history`:
`repair_that_is_longer_than_the_damaged_segments_is_read_after_a_restart`.
