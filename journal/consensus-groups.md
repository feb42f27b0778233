# One consensus instance for a group of shards

## Problem

At peak, a shard sees about 4 events per block. Per block and replica, consensus costs about 4
signatures, 6 verifications, an fsync and a dozen socket calls: some 400 µs. With 256 independent
replicas that is several times the cost of the orders themselves.

## Options

1. **One instance per shard, one signature per statement.** Simple, and the most isolation.
2. **One instance per shard, with Merkle envelopes** (the starting design). It shares signatures,
   fsyncs and writes, but still hashes, routes and tracks 13 statements per shard and block, and
   every certificate needs three Merkle paths and a store of shared envelopes. Not built.
3. **One instance per group of shards.** It shares the statements too. A certificate is three plain
   signatures on one header. With one shard per group it is option 1, so both can be measured.

## Decision

Option 3. It also makes the order fair across the shards of a group. The costs: a group's shards
share a header, so a long batch in one delays the receipts of the others; and the unit of placement
is the group, fixed in the genesis, not the shard.
