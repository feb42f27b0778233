# A recovery kept a dedicated group whose move was lost

Found by a model-run test of the recovery. The only surviving disk held the request for the move, and an uncommitted block at the height where the others had committed it. Both groups then served the shard, and 900 of 1,000 USD were withdrawn twice.

**Cause.** The final state's header counted as surviving if its height was not above the source group's tip, where [the lost chain can have another block](operator-surviving-height-includes-uncommitted-block.md).

**Fix.** It must not be above the surviving height. Both chains have the same batches up to there, so the header is one of the new chain, and it proves the move.

**Cost.** If the source group stops between the move's commit and the next write of any disk, `approve` asks to empty the dedicated group.

**Test.** `qcx`, `cli`: `move_at_an_uncommitted_height_counts_as_lost`.
