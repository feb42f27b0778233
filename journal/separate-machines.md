# Running on separate machines

[docs/scaling.md](../docs/scaling.md) has the hardware and the current figures. The experiments here
are single runs of 8 to 15 s at one signature per event, unless stated. Identical runs on four sets of
machines gave a p99 of 77, 157, 159 and 257 ms, so only large differences mean anything.

## What stopped scaling

| limit | evidence | change | result |
| --- | --- | --- | --- |
| The SDK's window of 256 requests per account and shard | At 200,000/s on four servers, p50 was 155 ms and p99 6,223 ms with no saturated thread. The busiest account and shard has 3% of all events, and was capped at 256 per latency. | `--max-requests-in-flight` | p99 329 ms, together with the next change and a newer node |
| One generator thread per account | The largest account has 20% of the events, and an event costs a thread about 25 µs. | An account above a thread's mean is divided by shard. | not measured alone |
| Every generator writes to every node each millisecond | With 32 servers and 9 generators at 800,000/s, each sent 43,000 to 76,000 packets/s, and its round trip rose to 16 to 44 ms. | Each share trades in one cell; 16 generators. | 23,000 to 30,000 packets/s and 3 to 11 ms; p50 fell from 167 to 46 ms |
| Every client connects to every node | 30,000 clients exceed the machines' limit of 20,000 open files. | `ClientConfig::connects_on_demand` | about 7,000 connections per node on 32 servers |

## What did not help

One cell at 100,000/s uses 3.2 cores per server in the node and 1.4 in the network tunnel and the
kernel. Latency was still 7 to 10 loaded round trips. The first guess was TCP or the scheduler.

| setting | p50, p99 in ms | baseline on the same machines |
| --- | --- | --- |
| CUBIC instead of BBR | 55, 110 | 68, 185 |
| CUBIC instead of BBR at 30 ms with loss (60 s, `peak`) | 200, 302 | 203, 309 (other machines) |
| nodes at idle priority, so that the tunnel preempts them | 78, 132 | 68, 129 |
| nodes pinned to six of the eight cores | 74, 133 | 68, 129 |
| 4 MB socket buffers, no slow start after idle | 64, 113 | 68, 129 |
| two groups per cell instead of one | 55, 169 | 68, 185 |
| four groups instead of two, at 200,000/s | 202, 546 | 180, 329 |

A server sends about 450 bytes per event. By the message sizes, a third of that is log entries that the
leader repeats in its proposal, on the critical path. Proposals that refer to segments were not tried.

## Overload

- The SDK searched and removed a pipeline's requests linearly. With a window of 16,384, a thread that
  fell behind spent over 75% of its time there and did not recover: an 800,000/s run stalled. The requests
  are now indexed. That run was not repeated.
- Overload was metastable. In one 500,000/s run, a server's inbound traffic doubled to 123 MB/s, and
  events were refused from the 16th second to the end. On smaller cells, the extra traffic was relay:
  a node that shed more than its peers fetched the difference from all three. See
  [admission-control.md](admission-control.md#real-processes).

## Catch-up

A wiped node fetched one reply of about 1.6 MB at a time. At 70,000 events/s it replayed only 1.5 times as
fast as the group committed, and at 125,000 it did not vote within 30 s. A peer now sends three replies ahead
of a sequential reader. Seconds until the node voted, with `--profile catch-up --fault wipe` on 8 vCPUs:

| version | no added delay | `--rtt-ms 30` |
| --- | --- | --- |
| one reply at a time | 6.5, 6.2, 7.6 | 11.6, 13.4, 12.4, 12.3, 11.6 |
| read-ahead, with early replies dropped at a change of source | 13.7 | 12.0, 12.1 |
| read-ahead, with early replies kept per peer | 4.9, 6.4 | 6.4, 5.7 |

The reader probes the other peers every second. In the second version it then requested a reply that it had
dropped, the peer took that for an acknowledgement, and the fetch timed out.

Four eight-core servers and one generator, `peak` with 1,000,000 resting orders and `--send-interval-us 4000`,
one run each. The latencies are the slowest event, in ms.

| fault | events/s | before | during | voted after |
| --- | --- | --- | --- | --- |
| wipe | 70,000 | 105 | 130 | 3 s |
| wipe | 125,000 | 281 | 286 | 12 s |
| one server cut off | 70,000 | 128 | 180 in that second, 186 later | |
| one server cut off | 125,000 | 475 | 169 | |

So the earlier 1,037 ms did not recur, and its cause is unknown. With a send interval of 1 ms, two of three
runs degraded to seconds before any fault: the generator's streams to the servers lagged by different
amounts, and most requests were relayed. Some receipts then took over 20 s, through history lookups.

## Bugs found

| symptom | cause | fix |
| --- | --- | --- |
| 10 of 100,000 seeds missed the 2 s limit after two clocks stepped by an hour. | Clients learned the new time before a replica had its peers' heartbeats, and the expiry limit dropped their admitted requests silently. | The replica holds such requests for up to 1 s. |
| Seed 97862: a request in two committed logs was not released. | One of the two clocks was an hour ahead and the third holder was dead. The fourth replica had caught up from blocks, which starts no relay. | Each heartbeat interval fetches such requests. |
| The install steps made each of an operator's machines host every group. | `deploy/node.toml` has no `groups`. | The node refuses to start if the topology gives its operator several nodes. |

## Mistakes in the checks

- Two 30-minute chaos runs had no wrong answer, but old resubmissions never completed. A disk was erased
  about every 35 s, and in time backfill took longer. All four copies of heights 101,396 to 452,543 were
  destroyed. `/ready` had hidden this, so the runbook now requires a complete history before the next
  disk is replaced, and `chaos` keeps two complete copies. The first run's seed then passed, with 521
  faults against 518.
- 3 adversary runs reported lost data. The check compared a read with a receipt that was issued after
  the read. It now uses the receipts that precede the read.
- Two overloaded runs reported about 5,000 missing maker fills. One generator paused for over 4 s, so the
  makers' generator took the shard for quiet and exited, in one run 35 s before the last order. A
  generator now waits 30 s while events are missing.
- One run reported 1,045,446 violations of real-time order. Two generators' clocks had drifted 164 ms
  apart, and the check allows 100 ms. A second run on those machines failed alike. With synchronized
  clocks, the first case had no violation and no overtake on the same machines.
