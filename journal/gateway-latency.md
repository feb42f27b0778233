Partly superseded by [replicated order IDs](replicated-order-ids.md), which need no fsync before a send, and by [the FIX session layer](gateway-fix-session.md).

# The gateway's latency

## Problem

The target is less than 1 ms added at p99 at 20,000 events/s. In the first `qcx-lab gateway` run, FIX
delivered 2,200 events/s and REST 17,700. The first runs shared a 32-vCPU machine with other jobs, at load
averages of 12 to 62. The SDK's own p99 ranged from 6 to 948 ms, so each run has a concurrent SDK probe.
The target is still missed; [performance.md](../docs/performance.md) has the current figures.

## Options

| Change | Measured alone | Kept |
| --- | --- | --- |
| FIX sessions in memory. The engine's file store makes several `tokio::fs` calls per message, each through the blocking pool. | From 2,600–3,200 to 16,400–17,100 events/s, and from 960 to 58–77 µs of CPU per event, in three runs each. | Replaced by [a durable store](gateway-fix-engine.md#the-message-store). |
| Fsync only the ID bindings, in a write-ahead log. Commit the fjall store every 100 ms, with sorted big-endian keys. Skip lists had been 13% of the profile, mostly before the send. | WebSocket p50 above the probe: from 3.6–3.9 ms (two runs with an undisturbed probe median) to 1.5–1.9 ms (seven runs). | Yes |
| 2 runtime threads instead of 4 | 118 instead of 147 µs per event, and 1.7 instead of 2.6 ms above the probe at p50. With 1 thread: 93 µs and 2.1 ms. One run each. | Until the lock was divided; see below. |
| 4 MiB memtables instead of the default | WebSocket p99 of 77, 44 and 40 ms against 11, 17 and 12 ms, alternating. | No |
| `MIMALLOC_PURGE_DELAY=-1` | No gain in one run. | No |
| No fsync, in the first design (commit 26f7074) | Not distinguishable from noise in one run. | No |

The memtable guess came from fjall's source, which frees a flushed memtable and fsyncs its manifest under
a lock that reads need. Smaller memtables made the tail worse, probably because they fsync more often.

## On separate machines

With the nodes on their own machines and the gateway on a slower one, REST and FIX fell behind at 20,000
events/s although no thread was saturated. The profile was flat: no function had over 7%, apart from two
of the scheduler's. Timers showed the cause. The one order lock was held for about 70% of the time, and
admission held it twice as long with three threads as with one.

Latencies are p50 / p99 in ms, from single runs of 5 s unless stated. The probe had about 17 / 27.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| The FIX store, separate keyspaces for requests, orders and history, and no tombstone for a key that one batch inserts and removes (not measured separately) | WebSocket 34 / 125; FIX 3,300 events/s | 24 / 45; 19,400 events/s | Yes |
| Fewer allocations in FIX and JSON, market data on its own thread, and routes built once instead of per connection (not measured separately) | WebSocket 24 / 45; FIX 74 / 305 | 19 / 41; 170 / 358, with the same CPU per event | Yes, but no gain was shown |
| 4 threads instead of 2, with one lock | FIX 19,600 events/s | 15,100 events/s | No |
| A lock and a change buffer per account, 4 threads | WebSocket 31 / 92; REST 512 / 914; FIX 13,800 events/s | 22 / 36; 29 / 67; 23 / 95 | Yes |
| Then 4 threads instead of 2 | WebSocket 20 / 31; REST 39 / 226; FIX 23 / 156 | 22 / 36; 29 / 67; 23 / 95 | Yes |
| Free memtables outside fjall's lock, after a timer showed a stall of 128 ms. Three alternating FIX runs of 35 s. | p99 above the probe's by 55, 91 and 48 | by 28, 17 and 17 | Yes |
| Nice 19 for the commit, compaction and market data threads. Three alternating WebSocket runs of 15 s. | p99 above the probe's by 88, 19 and 20 | by 14, 17 and 18 | No; within noise, as the probe itself had 183 in the first run |

## What remains

Time from a request's admission until it is passed to the SDK, over WebSocket at 20,000 events/s, in
three windows of 3 s:

| | p50, ms | p99, ms |
| --- | --- | --- |
| With the fsync | 1.3 to 1.5 | 5.9 to 10.6 |
| One fsync in that run | 0.5 | 3.1 to 3.9 |
| Without the fsync, in an experimental build | 0.07 to 0.12 | 2.9 to 3.1 |
| One fsync on the idle machine | 0.15 | 0.31 |

- The fsync of the client order ID is the largest single cost: a request waits for the rest of the
  previous group and then for its own. Sending before it would let a repetition execute twice, so there is no
  switch. An event that carried a hash of the ID would let the gateway rebuild lost bindings from the
  feed, and take the fsync off the path. That needs a protocol change and was not built.
- Without the fsync, one handoff between threads still took 3 ms at p99, and a request has four. These
  machines cannot resolve 1 ms. One thread for the sockets and `ClientCore` would avoid the handoffs, but
  one runtime thread carried only 14,600 FIX events/s.

## The interfaces of releases 0.2.0 and 0.3.0

The table is of release 0.3.0, whose gateway added 0.9 to 2.4 ms to the median. There, the gateway and the SDK baseline each had one batch in flight.
The pipelined versions have not been measured on a quiet machine. One thread signs and verifies for all accounts of a gateway, which limits its throughput.

| interface | p50 at 20,000/s, ms | p99, ms | probe's p50, ms | probe's p99, ms |
| --- | --- | --- | --- | --- |
| SDK | 8.0 to 8.3 | 12, 12, 13 | 7.7 to 8.0 | 11, 12, 12 |
| WebSocket | 9.8 to 10.7 | 15, 15, 17 | 8.3 to 8.8 | 12, 13, 13 |
| FIX | 10.6 to 11.0 | 18, 19, 18 | 8.5 to 8.7 | 14, 13, 13 |
| REST | 9.5 to 9.7 | 14, 15, 14 | 8.5 to 8.8 | 12, 13, 13 |
| [Python](../docs/python.md), 8 processes, release 0.2.0 | 5.4 to 5.5 | 32, 9.1, 11 | 3.2 to 3.4 | 5.3, 6.0, 5.5 |

Each cell covers three runs of 2 s with the default configuration. The probe is an SDK client that sends 500 events/s during
the same run, so the difference from it is what the interface adds. Eight accounts send limit orders and 45% cancellations to one pair.
Latency runs from an event's scheduled time to its certified answer, and each run checks that the shard
executed exactly as many events as were sent. The four nodes, the gateway and the clients shared one 32-vCPU AMD EPYC virtual machine
and its disk. Measure on your own hardware:

```sh
cargo build --release -p qcx -p qcx-lab && pip install ./clients/python
target/release/qcx-lab gateway --interfaces sdk,websocket,fix,rest,python --seconds 10  # latency
target/release/qcx-lab gateway --interfaces sdk,websocket,fix,rest,python --rate 0      # throughput
```

The SDK and Python allocate their own numbers, so neither waits for a receipt. `--rtt-ms` adds a round trip between the nodes and from them to the gateway
and the SDK, and `--shards` spreads the events over several shards. With `--race-ms 5`, a maker replaces its quote through each interface while it has other orders
in flight, and an SDK taker sends an order at the old price 5 ms later; the command counts the stale fills.

These commands start local nodes. For separate machines, put their addresses into the `topology.toml`
and `node.toml` files of a `qcx cluster up` directory, start the nodes there, and pass it as `--cluster`.

With release 0.2.0, 10,000 clients, 400 pairs and 64 shards, through REST:

| operation | result |
| --- | --- |
| From a start with an empty disk to the first order's answer | 1.5 s |
| The first order of all 10,000 accounts, 2,000 at a time | a further 4.3 s, and 750 MiB in total |
| Idle afterwards | 0.06 cores, and only the health check's one read per shard and second |
| A page of 100 or 10,000 out of 100,000 closed orders | 10 or 77 ms; 150 ms if a filter matches none |
| 400 tickers | 3 ms; 1.3 s the first time |
| One order at a time, without and with 7,000 anonymous requests/s | p99 of 6.3 to 6.7 ms, and of 5.1 to 6.5 ms |

## The pipelined gateway of 0.4.0

Commit `b8df563a`, sealed, on an otherwise idle AMD EPYC with 32 vCPUs and without AVX-512, which also ran the nodes and the clients. Each cell has three runs of `qcx-lab gateway --seconds 2` with the options shown.
Latencies are in ms. The probe is an SDK client in the same run.

| `--shards 4`, 20,000 events/s | p50 | probe's p50 | p99 | probe's p99 |
| --- | --- | --- | --- | --- |
| SDK | 4.6, 4.9, 4.8 | 4.7, 5.0, 4.8 | 6.0, 6.7, 6.2 | 6.1, 6.6, 6.5 |
| WebSocket | 6.1, 6.1, 5.9 | 5.0, 5.2, 5.1 | 9.8, 10.3, 9.2 | 7.5, 8.0, 7.7 |
| FIX | 6.1, 6.3, 6.2 | 4.9, 5.2, 5.0 | 25, 34, 25 | 8.6, 12.7, 10.9 |
| REST | 5.9, 7.0, 6.2 | 4.9, 5.7, 5.2 | 10.7, 14.1, 10.2 | 9.1, 10.1, 9.1 |
| SDK, `--rtt-ms 20` | 73.7, 75.5, 74.2 | 73.5, 75.5, 74.0 | 80.5, 83.0, 81.2 | 80.3, 82.9, 81.0 |
| WebSocket, `--rtt-ms 20` | 76.9, 78.9, 77.5 | 74.7, 76.5, 75.3 | 84.4, 87.8, 85.0 | 81.8, 84.5, 82.7 |
| FIX, `--rtt-ms 20` | 78.9, 80.6, 78.1 | 76.3, 77.6, 75.5 | 87.8, 90.7, 86.0 | 83.9, 86.1, 82.6 |

| target | options | result |
| --- | --- | --- |
| The SDK's p50 + 1 ms and p99 + 3 ms | above | **Missed.** Locally, WebSocket adds 1.2 to 1.4 and 3.0 to 3.8, and FIX 1.4 to 1.5 and 19 to 27. At 20 ms, they add 3.2 to 5.2 and 3.8 to 7.7. |
| No stale fill with a taker 5 ms later | `--race-ms 5 --rtt-ms 20` | Met: 0 of 20 in each run, for WebSocket and FIX. |
| 50,000 events/s on one connection | `--accounts 1 --rate 0 --in-flight 16384 --rtt-ms 20` | Met by WebSocket: 55,600, 50,800 and 53,500. **Missed** by FIX: 28,000, 26,100 and 30,000. |
| 150,000 events/s on 8 cores, with 10,000 accounts | `--interfaces websocket --accounts 4000 --rate 0 --in-flight 32768 --set thread_count=6` | **Missed**, already with 4,000 accounts: 74,900, 68,700 and 75,400, at 103 to 109 µs of CPU each. The machine's limit of 20,000 open files allows a listener 5,000 connections. |
| A p99 age of 150 ms for 10,000 subscribers | `--subscribers 10000 --interval-ms 100 --shards 4` | Met: 13, 13 and 18 on arrival, and 113 to 114 when replaced, on 2.0 to 2.2 cores. |
| A p99 age of 50 ms for 1,000 subscribers of every update | `--subscribers 1000 --rate 2000 --shards 4` | Met: 8.5, 7.4 and 9.9 on arrival, and 15 to 17 when replaced, on 4.0 cores. 500 events/s gave each book about 360 updates/s. |
| A first order within 2 s after 20,000,000 events | | [Not built](pruned-feeds.md). |

Reading the code gave a cause for FIX's p99. Once a second, a session sends a TestRequest to confirm its reports. Like every administrative message it waited for a commit, and so did the reports behind it.
It answers nothing and its number is reserved, so it no longer waits. A test with a blocked disk shows that; **the latency has not been measured since**.
The CPU time of an event was not profiled.
