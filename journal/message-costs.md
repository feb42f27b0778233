# Message costs

This page lists every message that a node or a gateway accepts, with its worst cost and the limit that bounds it.
The costs are counts taken from the code. The [isolation cases](../docs/benchmark.md#isolation-cases) measure the delays that
the most expensive ones cause. A new message needs a row here.

## From a client to a node

A frame has at most 64 KiB. In one iteration, a frontend reads at most 512 KiB of a connection and 16 MiB in total.
Every message is a *call*, except a `Submit` on a connection that a registered account has used. A connection's turn ends after
256 calls, where a request or login counts as 16 and a subscription as 4. The rest waits unread, and the waiting connections share 15 further turns per iteration.
Without AVX-512, a node caches up to 28 MB of decompressed keys.
Unsent output is limited to 128 MiB per connection and 1 GiB per node; above that, the slowest readers are disconnected. The kernel holds about 128 KiB more per connection.

| message | worst time | worst memory | limit |
| --- | --- | --- | --- |
| A new connection | One TLS handshake, on threads that serve no orders | 64 KiB in the handshake, then 128 KiB of undecoded input | 16,384 handshakes of 10 s; 10,000 connections per address and 100,000 per node; 60 s idle |
| `Submit` | Decoding and hashing 32 KiB. If admitted, its signatures and 256 [events](#events). | 32 KiB until it is certified. Requests share buffers, of which at least half belongs to admitted ones. | [Admission](../docs/admission.md): a rate per sender, and a limit on the backlog |
| `Login` | One signature | One index entry | The call turns; 1,000,000 logins per frontend. An invalid one closes the connection. |
| `Ping`, `SetDelivery` | Constant | One reply, or none | The call turns |
| `SubscribeMarket` | One pass over the shard's subscribers, then encrypting each update | An update of 4 KiB or more is stored once for all subscribers. | The call turns; 2 MiB of bulk writes per iteration, round-robin |
| `Read`: `Depth` | 20,000 levels and one signature | The answer | See below. |
| `Read`: `BookOrders` | 10,000 orders, a seek of 256 on average, and one signature | The answer | See below. |
| `Read`: `OpenOrders`, `DetailedOrders` | 10,000 orders, a seek per pair of the shard, and one signature | The answer | See below. |
| `Read`: `Markets`, `Summary`, `OrderStatus`, `Settings` | The shard's pairs and assets, or 64 keys, and one signature | The answer | See below. |
| `Read`: `FeedIndexes`, `Registrations` | One search per account in the frame, and one signature | The answer | Every 64 accounts count as one more call. |
| `Lookup`: `Outcome`, `AccountFeed`, `MarketFeed`, `Feeds` | Index searches and disk reads for 512 feeds, on lookup threads | A reply ends at 256 batches or 1 MiB of leaves. Suspended searches hold 64 MiB. | 5 s; 4,096 per connection and 65,536 per group; a connection uses half of the 8 jobs. |
| `CallSource` | That of a lookup, encoding a shard's state on a lookup thread, or copying each block's requests | Eight encoded states per connection | A login of the node's own operator key; 32 lookups in flight. The added group queues 128 more per client connection, in turns. |
| `RequestReadiness` | Copying one report per waiting group | None | The call limit |
| `AnnounceMove` | A message to every client, at most every 300 ms | None | A login of an administrator, and a hosted group that waits for its shards |
| `SubmitCopy` | That of a `Submit` | That of a `Submit`, until the group starts | Those of a `Submit`; before the group's start, only for 3 s after an `AnnounceMove` |
| `GET /health`, `/ready`, `/status`, `/metrics`, `/timeline` | One report at a time, on a thread of its own | 64 KiB and one report per connection | 64 connections. A new one closes the oldest of the address that has the most. |

Reads and lookups share a rate of 20,000/s per connection. A frontend queues 4,096 of them for a group's execution, and then
only 16 per connection. At most 4,096 reads of a connection and 65,536 of a group wait, for 12 s. Connections share the
work by weighted fair queueing, and execution stops computing answers while 128 KiB of them are unsigned. A read behind about 50 of its own connection's
largest reads follows all others, and waits while execution is more than 4 blocks behind.
A connection's reads in a group wait while 256 KiB of their replies are unsent, and so do its lookups.

### Events

Time is in [work units](../docs/matching.md#work-limits). Each event costs 16, and its sender pays for the rest after execution.

| event | worst time | worst memory | limit |
| --- | --- | --- | --- |
| `Place`, `Replace`, `ConditionalReplace` | 8 per order filled or removed, and a scan of 262,144 or the build of a depth index | One resting order, and a record per fill | 250,000 fills; 1,000,000 open orders per account and shard; the shard's scan budget |
| `Cancel`, `Reduce` | 8 | None | |
| `CancelAll`, `SetDeadManSwitch`, an expiry | 8 per order, which is less than its placement cost | A record per order | The open-order limit |
| `SetKey`, `RevokeKey` | A pass over the account's keys | One key | 64 keys |
| `Withdraw`, `TransferOut` | Constant | One record | 128 bytes of text |
| `GrantKey`, `AuthorizeEntry`, `EnterShard` | A pass over the account's keys, and 1,024 per signature of an entry | The account in the entered shard, and 2 bytes in shard 0 | 64 keys; admission charges 20 events per signature. |
| `TransferIn`, `ApprovedTransferIn`, `ReturnTransfer` | 512 per signature | The mark of a credited or returned transfer | Admission charges 20 events per signature. |
| `Register`, `Deposit`, `CollectFees`, `ListAsset`, `ListPair`, `SetRules`, `ActivateRules`, `MoveShards` | 512 per approval | One account, balance or listing | A threshold of custodians or administrators |
| The [venue controls](../docs/controls.md) | 512 per approval, and 8 per removed order | One setting or listing, and a record per order | A threshold of custodians or administrators |
| `Tagged` | That of its event | 448 bytes | 131,072 recent tags per account and shard |
| A request with `after` | That of its events | The request | 2 s; 4 MiB per account, or 4 KiB once the shard holds 16 MiB |
| An event number | Constant | One range | 524,288 ranges per zone, and 1,048,576 future numbers |

## From an operator to another

Only the other three operators can connect. A frame has at most 4 MiB on the consensus lane and 256 MiB on the bulk lane, which has
its own thread, and decodes to at most 256 MiB more. That thread drops a message of over 4 MiB that exceeds the limits of an ordering message or has over 131,072 items, and frees the blocks of a large `Chain`. A thread moves to the next peer after 500 µs. One peer's messages in a group's mailboxes are limited
to 8 MiB and 64 MiB for the two lanes, plus one message. Its unsent output is limited to 64 MiB. After an invalid ordering message, the peer is ignored for 1 s.

| message | worst time | worst memory | limit |
| --- | --- | --- | --- |
| `Segment` | Hashing 4,096 entries, and one signature | 4,096 segments or 524,288 entries per author | The log quota: twice the real requests plus 50,000 entries/s |
| `Proposal`, `Block` | Hashing 16,384 entries per log, and the signatures of the tips and two certificates | One block; 128 blocks without a parent | 2,048 segments per log. A proposal comes only from its author. |
| `CompactProposal` | 8,192 lookups in total, plus four per poll | One per peer | 2,048 digests per log |
| `Vote`, `OrderVote`, `Timeout`, `Certificate`, `Heartbeat` | The signatures of three certificates and of new committee changes | The sender's slots | 4 signatures per certificate |
| `Hedged` | That of the message that it copies | The same | The same |
| `ConflictingProposal` | Three signatures | One proof per operator | |
| `Probe`, `ProbeReply` | Constant | One reply | |
| `FetchSegments`, `FetchBlock`, `FetchRequests`, `FetchChain` | 8,192 lookups, and encoding the reply | A reply of 8 MiB of requests, or 2 MiB plus one block | 250 MB/s and 6,700 fetches/s per peer; 400 MiB/s from history |
| `FetchProposal` | Encoding one block | One reply | Once per proposal |
| `Requests` | 8,192 signatures, on the workers | 8,192 unverified requests per author | Only fetched requests are kept, within the [relay quota](../docs/threat-model.md#relay-quota) and for at most 120 s. |
| `Chain` | Verifying 4,096 blocks | 16 MiB of early replies | Each block has the limits of a proposal. |
| Execution: `Headers` | 1,024 headers | 1,024 early heights per peer | An invalid signature suspends the peer. |
| Execution: `RequestHeaders` | 1,024 headers | One range per peer | One reply in 10 ms |
| Execution: `Attestations` | One insertion per digest | 131,072 digests per peer | Beyond these, one per executed request and 4,096/s |
| History: `BatchRequest`, `HeaderRequest` | Reading 1 MiB plus one batch | 16 requests per peer | 48 MiB/s per peer |
| History: `Batches`, `Headers` | Decompressing and hashing, on history threads | 16 MiB per batch. A larger one must come from two peers. | Only replies to a request are used. |
| Checkpoints: `OfferRequest`, `ChunkRequest` | Reading 256 KiB | 16 requests per peer | 64 MiB/s per peer |
| Checkpoints: `Offers`, `Chunk` | Hashing a manifest of 262,144 chunks, or one chunk | The retained manifests of each peer | Only replies to a request are used. |

## From a client to a gateway

A token has 50,000 requests/s, 4,096 connections, 4,096 subscriptions and 64 MiB of unread lists and updates. A *bulk job* runs on one of two
threads that serve no orders, and a token runs one at a time. A request has at most 64 KiB, and a FIX message 4 KiB.

| message | worst time | worst memory | limit |
| --- | --- | --- | --- |
| A new connection, `authenticate`, Logon (A), the console's files | A TLS handshake and a token check | The connection's buffers | A quarter of the open files per listener; 10 s to authenticate, or 60 s for HTTP headers |
| Placing, replacing, reducing and cancelling, the dead-man switch, withdrawals and transfers; FIX D, F, G and q | One event, or one per shard | The request until its outcome, then its record | 100,000 pending per account; 8,192 per WebSocket; 32,768 per FIX session; 256 MiB not yet on disk |
| `GET /orders/{order}`, FIX H | One record | One order | |
| `GET /orders` | A read per shard, and a bulk job over the account's open orders | One page | 10,000 orders per page |
| `GET /balances`, `/markets` | A read per shard | The venue's assets or pairs | The nodes' limits on reads |
| `GET /receipts/{receipt_id}` | One lookup | One receipt | 4 lookups at once |
| `GET /health` | Constant | One report | |
| `GET /markets/{pair}/book`, `/trades`, `/candles` | A bulk job | The book's levels, 1,000 trades or 3,600 candles | The token's unread output |
| `GET /closed-orders`, `/fills`, `/deposits`, `/withdrawals`, `/transfers` | A read per shard, an early commit, and a bulk job | One page | 10,000 rows returned and 100,000 scanned |
| `GET /tickers` | A bulk job over 1,440 candles per pair | Every pair's book | The token's unread output |
| `subscribe` to `depth` or `orders` | A bulk job over the book, then one update at a time per token | One snapshot | A subscriber that is 1,024 updates behind gets a new snapshot. |
| `subscribe` to `trades` or `bbo`; `unsubscribe` | 100 trades, then one update at a time per token | 64 messages per connection | The same |
| `subscribe` to `account` | Loading and encoding one stored update at a time per token | One update | The retention period |
| ResendRequest (2) | 256 stored messages per step | 64 output chunks | One session per token; 30 s without reading |
| Heartbeat (0), TestRequest (1), Reject (3), SequenceReset (4), Logout (5), other types | Constant | 1,024 messages above a gap | |

## Limits

- Reads, lookups and bulk writes are shared by connection, so an address with many connections gets many shares. Lower
  `max_clients_per_address` to what your clients need.
- Under rules version 2, four accounts that repeat rejected scans together can exhaust the shard's scan budget. Other accounts' scans of over 256 units then fail.
- The open-order limit is per account, so a node's state grows with the accounts that the custodians register.
- Connections share a large result only if they receive the same leaves of its batch. Otherwise each gets a copy, within the limit on unsent output.
