The costs of several groups are superseded by [many groups in one node](cheap-groups.md).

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

## Measured

| layout | load | node cores | p99, ms |
| --- | --- | --- | --- |
| 1 group in 4 processes (Zen 3, three runs) | `peak` at 2,000 events/s | 4.7 to 4.8 | 6.8 to 7.1 |
| 64 groups in 256 processes, alternating with the above | the same | | did not finish within our 55 s limit; one group took 15 to 18 s |
| 64 groups in 256 processes (Zen 5 beside a build, one run) | 500 events/s, 3,000 accounts, 100,000 orders, 16 clients | 7.7 | 49; no wrong answer |

## Choosing the count

`qcx genesis` defaulted to one group per node, so a venue that followed the manual could never add a machine.

| option | result |
| --- | --- |
| A default of four groups per node | Rejected: [p50 is 1.5 to 1.6 times as high](../docs/operations.md#add-machines), also for a venue that never grows. |
| Splitting a group while it trades | Built later [for single shards](shard-move.md). Its history, ID index and receipts would span two header chains. |
| A required `--groups` | Chosen. A value above the shard count, which was silently lowered, is an error. |

Following the manual on separate machines at 5,000 events/s, four operators in turn moved a group of one shard to
new 1-vCPU machines with empty disks. Each was ready after 1.9 to 9.9 s. All 260,000 events were certified, the
longest in 214 ms, and all eight nodes passed `qcx audit`.
