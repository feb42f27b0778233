# An imported ID executed again

Found by a model-run test of the upgrade procedure. A withdrawal of 0.1.0 was paid a second time when the upgraded gateway started during a stall of its shard.

**Cause.** An imported ID was bound only when the feed replayed its event, and the start gave up on a silent shard after 1 s.

**Fix.** A request whose ID is imported but unbound waits until all feeds have been read.

**Cost.** A repetition of such an ID waits while any shard stalls.

**Test.** `upgrade.test.js`.
