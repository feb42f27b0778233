# Simulator design

## Problem

100,000 seeds are affordable only at about 0.3 CPU-seconds each. With real signatures on four
replicas and the clients, that pays for fewer than a hundred blocks, so each block has to meet a fault.

## Decisions

- **Real signatures.** A stub or a verification cache would need a switch in `qcx-protocol`, which
  Cargo's feature unification could carry into the product. Neither was built or measured.
- **Load in bursts around the start and end of each fault.** Idle time costs only heartbeats, so
  long partitions are nearly free, and idle shards get tested too. The first mix cost 0.07 s a seed
  (29 blocks) and failed 1 of 60 seeds. With more bursts and an optional steady load it cost 0.14 s
  (56 blocks) and failed 11 of 600, 8 of them on a bug that the first mix had not shown. One seed in
  a hundred has 5,000 operations, which brings the mean to about 0.2 s. The machine was busy.
- **Checks on effects, not only on results.** A vote sent before its fsync causes a fork only with
  a crash and an equivocating leader in the same view. Comparing each vote with the log catches it in
  the first view of every seed. The commit rule is checked in the same way.
- **Plain exhaustive searches instead of a model-checking library.** Sorting executions by view
  removes the interleavings, which leaves a short search over the real `SafetyState`. States grow
  about 19-fold per view: 14, 234, 4,529, 85,961, 1,592,052 (350 s).

## What did not work

- Twins does not catch a missing TC comparison or a timeout that hides its QC: unmodified nodes
  always use their highest QC. Only the model check catches those two.
- A replica that votes at once from an empty disk passed every test, because its peers showed it a
  forgotten vote and it rejoined anyway. The scripted test now restarts the peers first.
- Only about 2 checkpoints were installed per 100 seeds, since short chains are fetched as blocks.
  Withholding old blocks from one node in a quarter of the seeds raised that to 4.6.
- Copying the disk for every 32nd vote is quadratic in the length of a run. The simulated hour was
  stopped after 16 CPU-minutes, and the copy now has a size limit.

## The checks in full

| check | fails when |
| --- | --- |
| `Agreement` | honest replicas differ in a block, header or snapshot at one height |
| `CommitRule` | a block executes before it or a descendant has three order votes, or QCs in two consecutive views |
| `Finality` | a replica signs a header of an uncommitted block, or a client accepts a receipt without three signers and a valid proof |
| `Secrecy` | two honest replicas send decryption shares of a block that never commits |
| `FairOrder` | B is sequenced before A, although every honest timestamp of A is below every honest timestamp of B; the check ignores an uncommitted timestamp that a restart discarded, and an entry that had already expired |
| `Authenticity` | an event is executed or skipped more often than it was sequenced with a valid signature |
| `Equivocation` | an honest operator votes or proposes twice in a view, sends a vote or order vote after a timeout, or under-reports its QC, also across restarts and an empty disk; after `qcx recover`, an operator must report the survivors' highest lock instead of its own |
| `SentBeforeDurable` | a vote, order vote, timeout or proposal leaves before its record is synced; every 32nd is compared with a copy of the log after a power loss |
| `Durability` | a new client cannot read back everything for which a receipt exists |
| `UncommittedRead` | an answer does not come from a committed state |
| `ClientRecord` | the clients' record fails the `qcx-reference` checker (outcomes, escrow, at-most-once, reads), or an event that was reported as expired executes |
| `Matching` | an outcome, maker fill or timer removal in history differs from the reference matcher's at its block's time, or is in another header than [the lag rule](../docs/architecture.md#lagging-shards) selects |
| `Authorization` | an event executes after its request expired or without the scope or the approvals for it, or is skipped although it has them |
| `Conservation` | the reference's balances, fees and open transfers differ from deposits minus withdrawals, or a debit is credited twice or never |
| `Liveness` | 2 s after the network heals, an order sent to two honest replicas has no receipt, or a request in two honest logs is not sequenced; or any call takes 20 s more, except a denial that waits for its requests to expire |
| `Convergence` | after 20 s, a running honest node does not vote or lacks history |
| `FalseAccusation` | a replica holds evidence against an honest operator, or a client reports one |
| `UnexpectedHalt`, `Panic` | a node stops without an injected I/O error, or any code panics |

The simulator does not cover the node's threads, sockets and TLS, several groups in one node,
overload or CPU time.
