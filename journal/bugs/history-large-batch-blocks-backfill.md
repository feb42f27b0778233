# A batch above the frame limit blocked every later backfill

**Found** by a model-run test of the replicated core. After one batch of 387 MB, a node with a new disk stayed `backfilling` for good, because each peer's reply ended the connection. [A batch of 4 GiB](engine-large-batch-stops-all-nodes.md) could not be stored at all.

**Cause.** A record was one message of at most 256 MiB, for peers and for followers, and had 32-bit offsets and 24-bit group indexes. Limiting management events does not remove that: cancelling six million resting orders exceeds a frame too.

**Fix.** A peer sends a record above 254 MiB without its leaves. A follower and a replica that catches up need no more. Backfill then fetches the leaves in pieces of 1 MiB, each verified against the certified root, from any peer that has offered the batch.
A record of 4 GiB or more has 64-bit offsets, and a lookup tries each group with the low 24 bits. [Result sizes](../result-sizes.md) has the options.

**Compatibility.** Both forms occur only where 0.4.0 failed. It ignores the two new messages, and logs a record without leaves as invalid.

**Cost.** One piece is in flight at a time, so such a batch arrives at 1 MiB per round trip. A node still holds a whole batch in memory to store it.

**Tests.** `large_batches.rs` with a lowered limit, `batch_above_the_frame_limit_needs_no_leaves`, and the unit tests of `parts.rs` and `key_table.rs`. No test writes 4 GiB: they force the wide format on a small record.
