# History, public data and 10,000 accounts in the gateway

## Starting many accounts

Following an account from its first use made the gateway listen quickly, and hid the real cost. With 64 shards, each account still
needed 65 signed reads, 63 history lookups and 64 tasks. The first run that used every account found that.

| design | first order of each account, 500 at a time, on a loaded machine |
| --- | --- |
| A read and a subscription per account and shard | 2,034 accounts in 27 s |
| `FeedIndexes` for 256 accounts per read, and one watcher per account | 10,000 accounts in 25 s, at more than twice the load average |

On an idle machine, and 2,000 at a time, the second design took 4.3 s and 16,128 reads. Its two parts were not measured separately.

Reading only an order's own shard was rejected, because a new gateway would then accept an ID that another shard has used. A query
across a group's shards would need them all at one height, and gains nothing with many groups. The SDK ends its watchers when it
regains a quorum, and the gateway then repeats the shared reads instead of 630,000 lookups.

## Outage notices

They were first sent to every subscriber. The conformance suite's WebSocket client then stopped at its first stall, because it did not
expect the message. Any client of 0.1.0 could fail alike, so the notices have their own channel.

## Other decisions

None of the rejected options in this table was built.

| problem | choice | rejected |
| --- | --- | --- |
| History by time | One index entry per update and list, which points to the stored update | A row per fill, which stores it twice. No index, which scans every update to find a deposit. |
| Anonymous readers | Their own listener, thread and quota, and no read at the venue | Open routes on the trading port, whose connections anyone could then exhaust |
| Market feeds | Their own SDK client, because one `/tickers` follows every pair | The client of order entry |
| Daily candles | A file per shard, and a backfill of the gap after a restart | The backfill alone, which covers minutes of a busy shard |
| A buy sized in the quote asset | An engine action that reuses the escrow limit of a market buy | A conversion to lots in the gateway, which races with the book |
| The trade ID in FIX | ComplianceID | TrdMatchID, which FIX 4.4 does not allow in an ExecutionReport |

## Latency at 20,000 events/s

| change | measured alone | kept |
| --- | --- | --- |
| No transparent huge pages | p99 above the probe's: REST 1.1 and 1.8 ms against 1.0 and 1.2; FIX 10.8 and 4.8 against 1.0 and 6.5 | No |
| Python decodes a receipt only when it is read (commit 392297a) | 750 to 770 instead of 830 to 920 µs of CPU for a single order, but the same 2.1 to 2.5 ms above the probe's p50. The guess that the receipt dominated was wrong. | No |
| FIX reserves sequence numbers 5,000 reports in advance. Every 10,000th report had waited for a commit. | p99 above the probe's: 9.8, 8.7 and 2.1 ms against 6.0, 11.6 and 25.3. The runs did not alternate and the nodes had changed too, so this shows no gain beyond noise. | Yes |

The probe's p99 also rose, from 5 to as much as 33 ms, but only in runs through the gateway. The gateway's store shares the disk with the
nodes' logs there, which is the likely cause and was not tested.
