# The ordering stage's components

## Problem

`Ordering` was one type with 30 fields and 142 methods in 18 files, 13 of which formed one call cycle.
Any method could sign, four safety rules lived outside `safety.rs`, and syncing before sending was a
convention. The planned speed work has to change proposing, voting and committing separately.

## Options

| option | result |
| --- | --- |
| Every interaction is a queued event. | Rejected on paper. A vote asks "is this request held?" for every log entry, so it would add a queue entry or a copy of the keys for each request. |
| One shared struct of all state, passed to each component. | Rejected on paper: it is the old type under another name. |
| Layers. A component borrows lower ones, and returns a value or queues an event for higher ones. | Chosen. Calls for a request stay direct, and a signature shows what a method can touch. |

Five calls went upward and closed the cycle:

| call | now |
| --- | --- |
| A fault cleared the peer's buffered log. | `PeerHealth::pop_faulty_peer` |
| A proposal scheduled a fetch and charged the log quota. | `ConsensusEvent` |
| The complaint and the choice of verifiers read the relay quota. | The router copies the standing into `PeerHealth`. |
| The 8,192nd unwritten request wrote a WAL record. | The router asks `needs_wal_record` after each input. |
| Catch-up committed in the middle of a reply. | It returns an `InsertedRange`, and scores the source after the commit. |

`Consensus` still borrows `RequestStore` and `ArrivalLogs`, and is the largest component. The fair merge is
its own component, `CommittedChain`, and not a part of `ChainSync`: five components read the sequencer, while
`ChainSync` must be above `Consensus`.

## Durable before sent

A wrapper around a signed vote would only hide a signature that exists. Instead `SafetyRules` keeps the
statement unsigned, and signs it when it gets a `SyncedSequence`, which only the log writer can create.
Signing used to precede the append on the same thread, so it moves along the path and adds nothing to it.
A proposal needs a `ProposalPermit` for a view that a synced record has reserved. The WAL format is unchanged.
`SafetyState` stays a separate pure type inside `SafetyRules`, because the model check copies and hashes it.

## Check

The simulator hashes every frame with its send time. 615 runs (300 random scenarios, 75 Twins scenarios
and 6 for each of 40 adversaries) give the same hashes before and after the split. At first 13 differed, because
a detected rollback had its two local effects in the other order. CPU time and latency were not measured.

The planted bug `vote-before-fsync` now needs a `transmute`. A first replacement treated the record after the
synced one as synced too. No simulator or adversary test catches that, so it stays as a further planted bug,
which a test of `SafetyRules` catches.

## Found by the move

A proposed segment may hold 16,384 entries, but a fetch only 8,192 keys. A Byzantine leader could so make an
honest voter send an oversized fetch to another, which then ignored it for a second. Fetches are now capped.
