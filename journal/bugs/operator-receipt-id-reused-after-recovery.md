# A disaster recovery reused the gateway's receipt IDs

**Found** while fixing [withdrawal IDs](operator-withdrawal-id-reused-after-recovery.md). A lost receipt's ID returned another receipt, and an account channel that resumed from a lost index skipped the new updates below it.

**Cause.** Both were only a shard and a feed index, and new updates get the lost ones' indexes. Raising the indexes would stall every released client, which waits for each missing index.

**Fix.** A receipt ID ends with the recovery's epoch, unless that is 0. The store keeps the epoch in the bits above the shard's variable-length integer, so old records have the same bytes.
`after` also takes a receipt ID. The gateway stores the first update of each epoch, and ends a subscription whose cursor is at or above it but has an earlier epoch.
ExecIDs keep their values.

**Cost.** After a recovery, a bare index above the surviving ones is ambiguous and is refused, so clients must resume by receipt ID, or accept gaps with `skip_pruned`.
If the first build of 0.3.0 has already reported updates after a recovery, their IDs gain the suffix in a rebuild. A request for such a receipt gets `not_found` and the new ID,
also from that build's cache, which at first returned the new receipt for a lost ID. That cache still accepts lost cursors, so delete it once. A run with that build confirmed both the bug and the remedy.
It had given one ID to a lost and a new update, so no later build can tell which one a client means. An update that has only a tag takes its predecessor's epoch; a model-run test found its ID refused as a cursor.

**Failed attempt** to remove that upgrade step: a build with cache format version 3, which rebuilt every cache of version 2. Release 0.2.0 and `3f33e7c` write version 2 too,
and a rebuild discards their FIX sessions and undelivered reports. The test of 0.2.0's gateway directory failed on that build, at a pruned ID whose answer had changed.
Only the venue can tell such a cache from a valid one. A check of each cursor there would make every older cache's subscriptions wait for a stalled shard, so it was not built.

The SDK's feeds had [the same bug](clients-feed-skips-updates-after-recovery.md).

**Test.** `recovery.test.js`, which failed before, including "an update that holds only a tag has the recovery epoch in its cursor".
In `upgrade.test.js`, "known issue: a cache of a71d7ba refuses a lost cursor" is expected to fail, and the tests beside it cover the receipts and the remedy.
