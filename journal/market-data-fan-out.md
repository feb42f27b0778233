# Market data for many subscribers

## Problem

A model-run evaluation of 0.3.0 found that 1,000 public subscribers of four busy books received data that was over 2 s old, and that the output
fell from 100,000 to 50,000 messages/s with 2,000. The gateway never used more than 1.3 cores. Reading the code gave four causes:

- Each subscriber encoded its own copy of each update.
- All visitors shared one quota, whose lock let one subscription run at a time, on a runtime with one thread.
- A subscriber received every old update until it was 1,024 behind, behind a queue of 64 more.
- Each message was a queue entry of its own, so a subscriber that was behind paid as much per message as one that was not.

The shared quota also let four visitors use up the subscriptions of all others.

## Roofline

The least work per subscriber and delivery is one `send` call. On loopback that call also runs the receiver's TCP input. In a profile of 10,000
subscribers, 66% of the gateway's samples were in the kernel, and no function of the gateway had more than 2%. The total was 19 µs per delivery,
so the kernel's part of about 13 µs limits 8 cores to roughly 600,000 deliveries/s, and the gateway reaches two thirds of that rate per core.
At that cost, 1,000 subscribers of 500 updates/s would need 9 cores, so several updates must share a call.

## Design

| question | choice | rejected, without building it |
| --- | --- | --- |
| Sharing an update | One log of encoded messages per pair and channel. A subscriber's cursor takes all that it lacks, up to 64 KiB, as one delivery. Batches thereby grow with the load, without a timer. | A fixed batching delay, which every subscriber would pay on an idle gateway |
| `previous_sequence` differs between subscribers | It differs only in the first update after a snapshot, which alone is copied. | Giving a snapshot the sequence of the channel's last update, which would disagree with REST |
| No queue of old data | A subscription has one delivery in flight, and selects the next only when that is written. | Letting the writer poll its subscriptions: a stalled writer would keep their positions in the quota's fair locks, and stop the token's other connections |
| A slow reader of every update | A new snapshot, once the backlog is 0.5 s old and larger than the last snapshot. Without the second condition, reading a large snapshot would cause the next. | A merged update, which costs an encoding for each slow subscriber, and does not apply to `orders` |
| Trades | No skipping until the log has evicted them, and then `gap_after_sequence` on the snapshot. | A new message type, which programs for 0.3.0 would not know |
| Depth with a limit, tickers, candles, rules | One sampler per topic, which publishes a snapshot and the rows that changed. A subscriber that missed a sample takes the snapshot. | Any limit and interval, with which no two subscribers need share a topic |
| Balances | A read after each account update, at most every 100 ms per shard. | Deriving them from the updates, which would repeat the engine's escrow and fee rules in the gateway |
| Visitors | A quota per address, inside totals that bound memory. | Limits per connection, which one visitor multiplies |

The first log kept 4,096 messages of any size. With 400 busy pairs that is gigabytes, so messages beyond 256 KiB now stay for 5 s.

## Measurements

[The last section](#subscribers-of-one-gateway) has the figures and the method. The previous gateway could not run that benchmark, because its shared rate limit refused the subscriptions. The shared encoding, the threads and the batches landed together and were not measured separately.
With 730 updates/s and 1,000 subscribers, a message costs 5.8 µs, against 11.4 µs with 360 updates/s: the four threads are busy in both cases, and the batches absorb the difference.

A wrong guess was that a sampled topic needs no more than shared encoding. Its 10,000 subscribers were all written in one burst of 10,000 × 19 µs / 4 threads,
or 47 ms, while the threads were idle for the rest of the interval. The p99 age on arrival was 47 to 57 ms, and at replacement 147 to 155 ms. Cohorts of
256 subscribers, each sampled at a random phase, spread the writes. They were compared only on a loaded machine, in development builds, with 5,000 subscribers
of one book. In three alternating pairs of runs, the p50 age on arrival was 105, 112 and 140 ms without cohorts, and 73, 106 and 93 ms with them. The p99 was 192, 209 and 300 ms, against
147, 248 and 217 ms. The load dominates these figures, so the gain needs a run on a quiet machine.

On a development machine with 43% steal time, the same build delivered only 60% of the samples. Such runs were good for the profile alone.

## Limits

50,000 subscribers at 100 ms are 500,000 deliveries/s, or 9.5 cores at the measured cost, on loopback. That was not run, for lack of file descriptors.
Changes of rules are in no feed, so the `markets` channel depends on the [health probes](passive-health-probes.md).

## Subscribers of one gateway

| anonymous subscribers of `depth` | messages/s | age on arrival, p50 / p99, ms | age at replacement, p99, ms | gateway cores |
| --- | --- | --- | --- | --- |
| 1,000, every update, 4 books with 360 updates/s each | 357,000 to 366,000 | 5.1 / 7.3 to 8.4 | 15 to 16 | 4.1 to 4.2 |
| 1,000, every update, 1 book with 730 updates/s | 721,000 to 750,000 | 5.6 / 8.6 to 8.9 | 10 | 4.3 |
| 10,000, 20 levels every 100 ms, 4 books | 100,000 | 28 / 47 to 57 | 147 to 155 | 1.9 to 2.0 |

The age counts from the `time` of a message, so it includes the commit. At replacement, when the next message arrives, a subscriber's book is oldest.
Each row covers three runs of 4 s. The gateway had the default threads and 8 vCPUs of an AMD EPYC virtual machine, and the nodes and subscribers had the other 24.
The last row is of a build that sampled for all subscribers of a book at once; the gateway now [staggers them](market-data-fan-out.md#measurements).
The subscribers used loopback without TLS, and checked that no update is missing. The machine's limit of 20,000 open files allowed no run with 50,000.

```sh
target/release/qcx-lab gateway --subscribers 1000 --shards 4 --rate 2000
target/release/qcx-lab gateway --subscribers 1000 --rate 4000
target/release/qcx-lab gateway --subscribers 10000 --shards 4 --rate 2000 --levels 20 --interval-ms 100
```

A token's subscriptions run on the threads that serve orders and get one of them at a time, so serve large audiences through the public listener.
