# A safety review of recovery, lookups, the SDK and public access

The review read the changes from 8a37e89 to c7cc62d in ordering, disaster recovery, history, the index, checkpoints, the engine's
collections, the node's threads, the SDK and the gateway. It found no fork, second execution, lost outcome or leak between accounts.

## Findings

| fault | cause | fix |
| --- | --- | --- |
| The SDK reported `Unauthorized` for approved events that could still execute. | It sought a sufficient subset only at the latest expiry, which an invalid approval could set. | Only correctly signed approvals count. |
| One WebSocket without a token raised the gateway's memory from 40 to 1,062 MiB. | Each of 8,192 unread errors quoted a call of 60 KB. | A message has at most 1,024 bytes, and such a connection 16 pending calls. Growth: 5 MiB or less. |
| One WebSocket that sent 3,200,000 pings raised it from 42 to 428 MiB. | tungstenite queues pongs without a limit by default. | A write buffer of 256 KiB. Growth: 5 MiB or less. |
| Waiting `FeedIndexes` reads could hold 4 GiB per group (computed: 65,536 frames of 64 KiB). | The limits counted reads, which had all been small. | Every 16 keys count as another read. |
| Inserting and removing one key of an `ArrivalMap` repeatedly took quadratic time. | Each insertion took a new bucket with the same hash. | The key reuses its bucket. |

## Changed tests and checkers

| change | judgement |
| --- | --- |
| The clients' record allows for a shard's lag when it checks timers. | The old check was wrong. The simulator passes the measured lag and also replays timers exactly. `qcx-lab` always passes 1 s, so **on real processes, a timer that is up to 1 s late now passes**. |
| After two lost disks, the signing check forgets the locks above the survivors' locks. | Weaker only for the recovered operator, and only for locks that committed nothing. A new test delivers those votes late. |
| `record_disaster` forgets the blocks above the surviving tip. | Only the new disaster recovery tests call it. |
| Both groups of a moved shard share the signed events, and the dedicated group's violations are reported. | Stricter overall. |
| After an authority change, a simulated approval may be denied. | The replay still compares each denial with the reference. |
| Repeated FIX reports are compared by content, and candles by quote volume. The index tests search in both directions. | Stricter. |
| A FIX test pauses the nodes before it sends its target. History tests drive two stages. | Equally strict. |
| The test of the cache of expired requests was deleted with the cache. | A test of the vote replaces it. |
| The simulator has another stage and another action, which change what a seed produces. | **Seeds 8109899 and 8106527 now pass with their fixes disabled.** The unit test of each fix does fail then. Older pinned seeds were not checked. |

## A check from the outside

A separate client sent orders, deposits, withdrawals and transfers through the command line, and orders through REST, to three groups
with small history segments and index runs. Each of these faults occurred twice per run: one node killed, paused or wiped, two paused,
all four killed, and the gateway wiped. The client resubmitted random earlier events throughout, and all events at the end.

| promise | check |
| --- | --- |
| Finality, durability, lost disks | Every resubmission returns the first outcome. |
| At most once | The listed orders, deposits, withdrawals and transfers equal the distinct IDs that were sent. |
| No false denial | No event with a known outcome is later reported as expired or `not_executed`. |
| Escrow | Each balance equals the account's funds changes and fills, each trade has two opposite sides, and each asset is conserved. |
| Agreement, book hash, authenticity, fair order | Only `qcx audit`, on each of the four nodes. |

Four runs, two of them after the fixes, had 12,790 events, 21,111 answered resubmissions and no violation. Outcomes were at most two
minutes old. The runs did not cover the liveness bound, isolation, Byzantine nodes, power loss, the archive, FIX or Python.

## Not changed

- Approvals by keys that are not yet an authority get `Unauthorized`. They can execute if those keys become one before they expire.
- Disaster recovery fails with an error if a disk's newest checkpoint is damaged, whereas a node falls back to the older one.
