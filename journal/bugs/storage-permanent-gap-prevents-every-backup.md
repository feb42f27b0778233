# A batch that no node had prevented every later backup

Found by a model-run test of the backup fixes. After a recovery without the archives, the venue traded and no backup succeeded.

**Cause.** A backup required every height, and could not distinguish a backfill in progress from a permanent gap.

**Fix.** A node writes a marker for each gap once all three peers have repeatedly answered that they lack it. A backup accepts
a marked gap below its newest checkpoint, prints its size, and keeps the previous backup's segments for those heights.
While a peer is silent, no new gap is marked.

**Rejected.** Accepting every gap would let a node with a new disk report a backup of almost nothing. An option would stay in a
scheduled command and have the same effect.

**Test.** `qcx-archive`: `backup_accepts_only_an_old_gap_that_no_peer_can_fill`. `qcx-replica`, `storage`:
`backfill_ends_with_a_gap_only_if_every_peer_lacks_it`.
