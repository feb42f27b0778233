# After a lost move, no gateway could trade in the moved shard

**Found** by a model-run test of the operators' procedures.

**Cause.** No node has the moved shard's updates between the backup and the move. The procedure emptied their only copy, and a kept directory had abandoned updates of the other shards.

**Fix.** `qcx gateway reset --keep-shard` copies the records of the named shards into a new cache, and replaces the old one atomically.

**Options.** Detecting abandoned updates at run time would have to rewind the subscriptions and FIX sessions that have begun by then.

**Cost.** A gateway that had not read those updates, or that loses its disk later, still [cannot trade there](../pruned-feeds.md).

**Test.** "a reset keeps a shard whose updates no node has, and reads the others again".
