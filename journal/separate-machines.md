# Running on separate machines

[The scaling of 0.2.0](scaling-of-0.2.0.md) has the hardware and the resulting figures. The experiments here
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
leader repeats in its proposal, on the critical path. Proposals now refer to segments by digest.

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

## The second series

The sections above describe commits `d6d0a16` to `fb19a65`. Then each signature moved to two verifiers,
proposals became compact, and blocks got order votes. The series was repeated at `688e1f5` and `ce7ef1d`
with a 4 ms send interval, so the gains below are of all these changes together.

| | first series | second series |
| --- | --- | --- |
| a cell's capacity at one signature per event | 100,000/s | 200,000/s |
| highest rate that 32 servers held | 600,000/s | 1,000,000/s |
| p99 at 1,000,000/s | 11,776 ms, 0.5% refused | 50.2 to 133 ms |
| fewest servers for the peak | 8 | 4 |
| p99 at 30 ms with loss | 277 to 309 ms | 219 ms |
| slowest event while one of 8 servers is replaced | 1,159 ms | 94 ms |
| a client per account | 50,000/s, p99 67 ms | 250,000/s, p99 122 ms |

### Settings

The busiest cell must carry 160,000 events/s. Eight cells ran each setting for 8 s at that rate, in rotated
order. None beat the defaults.

| setting | median p99 in ms | range |
| --- | --- | --- |
| defaults | 62 | 49 to 184 |
| send interval of 2 ms | 60 | 48 to 124 |
| one frontend instead of three | 60 | 53 to 203 |
| one frontend, segment and verification intervals of 2 ms | 73 | 55 to 309 |
| one frontend, one execution worker | 78 | 54 to 199 |
| one frontend, `threads.cpus = [4, 5, 6, 7]` (seven cells) | 79 | 56 to 102 |

A send interval of 1 ms overloaded a cell in its only run, while its servers lost 2.4 cores to steal time.

All three `ce7ef1d` runs at 1,000,000/s were slower than both earlier ones, which looked like a regression.
Four cells then alternated the commits at 200,000/s for 10 s. The old one refused events in 3 of 9 runs and
the new one in 2 of 8, and the best p99 was 77 and 75 ms. That shows no regression, but the noise would hide
a small one.

### The bottleneck of each missed target

| target | evidence |
| --- | --- |
| p99 of 50 ms at 1,000,000/s | The hosts, not the hot shard. Within one run, equally loaded cells had a p99 of 36 and 233 ms, and the hot cell 48. The slowest cell had servers with 1.5 and 0.8 cores of steal time; the two fastest had at most 0.3. |
| 80% of linear | The hot shard has 15.8% of the events, so eight equal cells reach about 12.5 / 15.8 = 79%. The cell that refused events at 1,300,000/s was not the hot one: the worst of eight cells sets the limit. |
| more per cell | Probably the tunnel. Overloaded servers sent 60 to 135 MB/s with 2 to 4 idle cores, and plain downloads between four machines gave each 125 to 310 MB/s. Offered 350,000/s, two cells certified 125,000 and 203,000/s. |
| p99 of 20 ms at the least round trip | A TCP handshake takes 2.5 to 4 ms here. At only 20,000 events/s, p50 was already 22 ms and p99 33. |
| p99 of 200 ms at 30 ms | Seven one-way hops take 105 ms, and a request also waits for a view, which takes 42 ms. Servers had over 3 idle cores. |
| latency with a client per account | It grows with the connection count: p99 was 29 ms in the cell with 945 clients, and 87 to 305 ms in those with 8,650. |

### A fault while another replica lags

Two runs on one cell stalled for about 6 s after a server was lost. Another of its servers had over 1 core of
steal time and had committed blocks seconds late. To reproduce it at peak, stop one node for 1 s, then
resume it and kill another. Three cells ran each variant. No run had a wrong answer.

| variant | slowest event in s |
| --- | --- |
| the kill alone | 0.1, 0.2, 1.6 |
| `ce7ef1d` | 4.2, 5.1, 6.5, and three runs in which some events were never certified |
| `688e1f5` | 3.2 to 6.4 in six runs |
| `relay_quota` and `log_quota` off | 3.3, 3.4, 4.2 |
| no relay while more than 4 views behind | 2.2 to 13.9 in nine runs |
| relay fetches repeated after 500 ms (two other cells) | 3.6 to 3.9 in four runs, against 2.7 to 4.2 |

So neither the quotas nor the relay explain it alone. A build that logs the larger peer messages showed
what the lagging node received in the 4 s after it resumed, in MB:

| cell | `Segment` | `Chain` | `Requests` | `CompactProposal` | `Block` |
| --- | --- | --- | --- | --- | --- |
| first | 38 | 29 | 17 | 11 | 11 |
| second | 58 | 61 | 37 | 22 | 14 |

- Below `MAX_VIEW_LAG`, a replica relays, repairs blocks and catches up at the same time.
- `hedge_fetch` asks a second peer after about one view's time, but a reply of 2 to 6 MB takes longer. On the
  first cell, every `Chain` reply arrived twice.
- On the second cell, replies arrived every 30 ms and covered 80 blocks in 0.7 s. The last 20 blocks took
  1.5 s. Peers serve their newest 32 blocks from the ordering stage, on the consensus lane, where a reply
  queues behind the other four kinds. Older blocks use the bulk lane.
- Nothing commits meanwhile, so proposals grow with the backlog. A fetched `Block` averaged 1.7 and 2.7 MB.

That pointed at the `Chain` replies, which was only a small part of the cause.
[fetch-retransmission.md](fetch-retransmission.md) has the reproduction and the fix.

### Power loss at all four operators

Nodes voted 6 to 11 s after their restart on four servers (one after 40 s), and after 1 to 2 s on eight.
The clients then sent their backlog at up to 1,500,000 events/s. A client buffers 16,384 updates behind a
gap in a feed and fetches the rest from history. A market maker has a feed in each of 64 shards, and a lookup
for one feed decodes the results of whole batches. In one run, all four history threads were saturated for
minutes: one read 570 MB/s to answer 90 lookups/s. The feeds had not caught up after 8 minutes, so that run
has no record. [feed-catch-up.md](feed-catch-up.md) has the causes and the fix.

## Scaling at a p99 of 50 ms

The second series measured capacity, with fewer than 64 clients on the smaller clusters. Besides the rows in
the manual, it held 400,000/s on 8 servers (p99 61 ms) and, at `688e1f5`, 250,000/s on 4 (117 ms). Two runs at
300,000/s on 4 refused 13% and 16%. The check of its run at 1,600,000/s exceeded 32 GiB and did not finish.

Commit `98038e4` was measured with 64 clients at every size. One cell with two generators first ran each of
these settings once, for 10 s with 300,000 resting orders. All runs held, with no violation.

| events/s | clients | send interval in ms | p50, p99 in ms | packets/s per generator |
| --- | --- | --- | --- | --- |
| 150,000 | 8 | 4 | 23, 40 | 7,500 |
| 150,000 | 64 | 1 | 34, 60 | |
| 150,000 | 64 | 2 | 36, 62 | 40,000 |
| 150,000 | 64 | 4 | 37, 67 | 29,000 |
| 150,000 | 64 | 8 | 30, 52 | |
| 150,000 | 64 | 12 | 29, 49 | |
| 100,000 | 64 | 4 | 24, 61 | 25,000 |
| 100,000 | 64 | 8 | 30, 48 | |
| 200,000 | 64 | 4 | 33, 65 | 34,000 |
| 250,000 | 64 | 8 | 55, 101 | |

Up to 200,000/s, the p99 depended more on the client count than on the event rate. The likely cause is the
tunnel's cost per packet. A fixed total of 64 clients therefore favours large clusters, where a cell serves
only 8. To offset some of that, the 60 s runs on 4 and 8 servers used a send interval of 8 ms.

| run that missed 50 ms | evidence |
| --- | --- |
| 32 servers, 84 ms | One generator lost 4.1 of its 8 cores to steal time. Its p99 was 155 ms, against 57 for the other generator of the same cell. The p99.9 of the send lag rose from 6 to 31 ms. Two more cells had 61 to 78 ms, and servers with 1.0 to 1.3 cores of steal time. |
| 8 servers, 59 ms | One cell's generators measured 35 and 48 ms, and the other's 66 and 67. Their servers lost 0.6 and 1.9 cores in total. |
| 4 servers at 150,000/s, 90 ms | It ran on the slower of those two cells, where one server then lost 1.3 cores. |

This is a correlation: one cell had 41 ms although a server lost 1.2 cores, and no run was repeated with the
slow machines replaced. Even in the run with 49.2 ms, three of eight cells exceeded 50 at one generator or both.
The best run of the second series had 50.2 ms on other machines, so these runs show no gain in latency.

A third run on 32 servers has no result. A script's wait condition was wrong, and it started the next
clusters on the same machines before the timed phase. That also used up the machine time for a search over
rates, so 8, 16 and 32 servers each ran at one rate only.

## The third series: faults on four servers

This followed [the probes](fetch-retransmission.md), the faster replay and the shared feed lookups, so the gains
are of all these together.

| at peak | second series | third series |
| --- | --- | --- |
| slowest event while a server is replaced | 6,224 ms, 3% refused | 109 to 315 ms, none refused |
| the new node votes after | 50 s | 4.3 to 7.0 s |
| slowest event with a power loss and restart at one operator | 190 and 7,382 ms | 128 to 201 ms |
| that node votes after | 35 and 38 s | 5.8 to 6.6 s |
| power losses at all four that were checked in full | 3 of 5 | 4 of 5 |

- One of the second series' two incomplete runs reported 69 missing feed updates. Its nodes were erased, so that gap
  was never diagnosed. No run of the third series had a missing update.
- The unchecked run of the third series was the first. A generator exited without a record, because one of its random reads
  or resubmissions met a full client queue. It now skips those. The second run, on an intermediate build, had no violation.
- Two replacement runs have no check, because a generator's set-up missed the start time.
- Two runs erased a node's disk without replacing its machine. Their slowest events took 139 and 102 ms.
- Without a fault, the two cells had a p99 of 43 and 59 ms. On the second, a cut-off site gave 118 ms, which is at the
  limit of twice that. Its slowest server lost 1.1 cores to steal time and was needed for every quorum.
- The two maxima above 250 ms were not traced. In both, the cell still committed about 30 blocks in its slowest half second.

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
- After a power loss, no node started: the script had copied the keys and the configuration without a sync.
- One power-loss run reported 64 sequence gaps and 5 missing maker fills. The script had erased the cluster
  for the next run before the final reads, and the record holds only what the feeds have delivered. Every
  sent event had a receipt, and the gaps that the report lists lie over 500 blocks after the restart. The run
  says nothing about durability, and was repeated without that overlap.

## The fourth series: `crash` on four servers

A shock of `crash` sends about 515,000 events/s for 2 s. A cell then refused up to 42% of a 10 s run, with over 2 idle cores per server. The links
carried 130 to 290 MB/s per machine in a plain test, and qcx used 40 on average. Samples every 500 ms showed views of 250 to 500 ms and 450,000 pooled requests.
The rows are cumulative single runs on the same machines, with four generators. Other changes landed between them.

| change | evidence for it | largest pool | refused |
| --- | --- | --- | --- |
| none | | 450,000 | 20% |
| Heap pages are mapped in advance, the pool keeps arrival order, and the stall check no longer scans the pool in every poll. | Page faults took about 37% of the ordering thread, and the scan 15%. | 330,000 | some |
| A large segment is sealed without the stall backoff. | A log sealed 36 segments/s of 4,096 entries each, because commits lagged by 400 ms. That limit sustained the lag. | 150,000 to 200,000 | 4% |

So a backlog had lowered the capacity in three ways. The ordering thread is now busy for most of the shock, and commits about 260,000 requests/s. That is still too few, so
`crash` needs eight servers. The same cell then held 250,000 single-signature events/s at a p99 of 79 ms, where it had refused events before.

Wrong guesses:

- **Needless relays.** The relay delay is 0.6 ms on links with a round trip of 2 to 5 ms, but under 1% of the requests were relayed.
- **Whole blocks fetched for a late proposal.** A variant answered such a fetch with segment digests first. Counting the bytes by message kind showed one large block in a
  whole run without it, and the variant's run was no better. It was not kept.
- **Too few generators.** Four refused more than two did, although on other servers.

A replica that lacks one request of a committed block fetches whole blocks, at 1 to 9 MB a reply. That was not changed.

With nodes confined to two cores that the tunnel also used, goodput at 1.6 to 2.3 times a capacity of about 220,000 events/s was only 140,000 to 204,000 in five runs. In the worst, 81% of
the events of accounts below 100/s had a receipt within 1 s. Lookup threads took up to 0.7 cores there, but lowering their priority did not help. The cause was not found. Unconfined nodes do not show it.

## The fifth series: 2,000,000 events/s

**The question:** do four cells carry 2,000,000 events/s of `peak` at a p99 of 50 ms, and eight cells the same rate with one signature per event, and do they keep every answer when one operator or all four lose power?
One 32-core machine saturates below 1,000,000 events/s with the generator on it, and one cell on separate machines [carried 750,000](where-the-time-goes.md#one-cell-on-separate-machines) with no saturated thread.
The smallest set that answers it is 16 servers and 16 load machines, and 16 more servers for the second part.

**The answer is no for the latency, and yes for the answers.** No run had a violation. The machines were 8-vCPU Zen 5 guests with a round trip of 2 to 3 ms through a user-space tunnel,
and their hosts withheld up to 65% of a server's CPU time. Each row is a single run, with a send interval of 2 ms and no shared verification cache.

The records of 160,000,000 events fit no one machine, so `qcx-lab load --group` now generates, sends and checks each cell's part alone. Generating every shard on every load machine was the first suspect
for a run that hung. The real causes were two mistakes in the set-up: a script gave all servers one operator's key, and the generator waited for cells that did not exist.

### One cell first

These runs of `cfb36fa0` sent group 0's quarter of 2,000,000 events/s. It has the hot shard, with 335,000 events/s.

| accounts; resting orders in the venue | steal % of each server | result |
| --- | --- | --- |
| sealed; 1,000,000, logged in on demand; 40,000,000 | 16, 25, 45, 24 | goodput 398,000/s, 32% refused |
| sealed; 100,000; 40,000,000 | 6, 16, 30, 49 | goodput 373,000/s, 33% refused |
| sealed; 100,000; 2,000,000 | 23, 18, 41, 52 | p99 about 1,030 ms, under 2% refused (not checked) |
| unsealed; 100,000; 2,000,000 | 1, 6, 28, 45 | p50 85 and p99 about 180 ms, nothing refused (not checked) |

The number of accounts was the first guess, and made no difference. The size of the books did. The last two rows differ in steal time too, so they do not isolate sealing.
A profile of the third run was flat: no function had over 5%. The server with the most steal time fell behind in each overloaded run, so the quorum needed all three others.

### 16 servers

`a006743a`, unsealed, `peak` at 2,000,000 events/s for 60 s, with 1,000,000 accounts that log in on demand and 40,000,000 resting orders. A signature covered 10 events, and a node used 5 to 7 GiB.

| cell | steal % of each server | node cores | certified per second | p50, p99, max in ms | refused |
| --- | --- | --- | --- | --- | --- |
| 0, with the hot shard | 14, 5, 65, 1 | 2.0 to 4.5 | 219,000 of 506,000 | infinite | 75% |
| 1 | 9, 1, 25, 31 | 2.9 to 3.8 | 493,000 | 95, 318, 466 | none |
| 2 | 10, 16, 37, 22 | 3.1 to 3.9 | 494,000 | 87, 220, 378 | none |
| 3 | 5, 18, 27, 55 | 2.4 to 4.2 | 505,000 | 130, 525, 768 | none |

Three cells carried their part. The fourth has the same rate, and differs in one shard of 337,000 events/s with about two thirds of the cell's orders, and in its nearly stopped server.
Its goodput fell well below that of the sealed run above, which the run does not explain. A rejected share of 13%, against 0.1% elsewhere, shows that the refusals also changed its traffic.

### Power losses

The same servers had half that load, which they did not carry with 50 ms either: 1,000,000 events/s for 70 s, with 100,000 accounts and 20,000,000 resting orders. Both faults were in one run.

| second | fault | result |
| --- | --- | --- |
| 0 to 10 | none | Each second's median was 46 to 312 ms. |
| 11 to 19 | One operator's four servers lose power, and restart. | Cells 1 and 3 refused nothing, and their longest wait was 661 ms. Cell 2 refused events for 8 s, and cell 0 for most of the remaining run. Three of the nodes voted after 4, 10 and 15 s; the fourth was still catching up at the next fault. |
| 49 to 51 | All 16 lose power, and restart. | Each cell had three voters 2.4, 3.1, 3.4 and 7.5 s after the restart began. The longest wait in cells 1 to 3 was 8.5 s, and they certified every event. Cell 0's clients gave up 3.5% of the run's events. |

The final books, balances and feeds had all 2,300,000 fills with a receipt.

### 32 servers, one signature per event

`single-signature` at 2,000,000 events/s for 20 s, with 100,000 accounts and 20,000,000 resting orders. 7% of the events were refused.

| cell | offered per second | steal % of each server | p50, p99 in ms | refused |
| --- | --- | --- | --- | --- |
| 0 | 316,000 | 26, 10, 1, 4 | 105, 4,517 | 0.5% |
| 1 | 238,000 | 5, 2, 5, 11 | 52, 177 | none |
| 2 | 236,000 | 45, 5, 43, 9 | 15,294, infinite | 24% |
| 3 | 240,000 | 22, 33, 41, 35 | 2,430, infinite | 14% |
| 4 | 245,000 | 2, 10, 28, 43 | 488, infinite | 4% |
| 5 | 242,000 | 7, 10, 42, 20 | 87, 332 | none |
| 6 | 241,000 | 10, 7, 21, 14 | 4,825, infinite | 16% |
| 7 | 241,000 | 26, 20, 23, 14 | 215, 1,010 | none |

So about 240,000 requests/s is a cell's limit on these machines, as in the fourth series: some cells are just below it, and the others just above. The nodes used under 4 of their 8 vCPUs.
Cell 6 had little steal time and failed anyway, so the hosts are not the whole cause. The generators' own lag had a p99 of 9 to 227 ms. A cell that falls behind also loses goodput, down to 82,000/s in cell 2.
