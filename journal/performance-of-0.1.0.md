# Performance of 0.1.0

This was `docs/performance.md` before commit `2c83028`. [The current figures](../docs/performance.md) supersede it.

Four nodes and the load generator share one 32-vCPU virtual machine and one virtual disk. Settings are the
defaults, except that the benchmark gives each node its own `threads.cpus`. Each run is `qcx-lab bench` with
the options shown; [benchmark.md](../docs/benchmark.md) has the method. No run had a wrong answer. Latencies are
in ms. [scaling.md](../docs/scaling.md) covers separate machines, and [the gateway's latency](gateway-latency.md) the other interfaces.

All runs are of commit `beddb13`, on a Zen 5 EPYC with AVX-512 IFMA unless marked Zen 3 (AVX2 only).
*Steal* is the CPU time, in seconds, that the host withheld during a whole run. The host's other load changes latency by a factor of two.

## Peak

`--profile peak`: 250,000 events/s for 60 s with checkpoints, about 4 events per signature, 64 clients that
share verified headers. Three runs each, with new seeds; nothing was refused.

| | p50 | p99 | p99.9 | worst shard's p99 | steal |
| --- | --- | --- | --- | --- | --- |
| target, **missed** | 4 | 10 | 25 | 20 | |
| Zen 5 | 14.1, 8.4, 5.9 | 31, 20, 14 | 45, 29, 20 | 32, 20, 14 | 25, 4, 0 |
| Zen 3, 12 s, without LTO | 10.1, 10.4, 8.5 | 25, 29, 25 | 31, 37, 35 | | 0, 1, 0 |

On Zen 5, makers' p99 is within 2% of takers'. An operator uses 1.2 GiB (target 2) and 132 to 135 bytes
of disk per event (target 300; 366 at one signature per event, in a 10 s run).

Jolteon (asonnino/hotstuff, 128-byte transactions, 1 ms batches) alternated with the Zen 5 runs, for 10 s at the same rate. Its p50
was 10.0, 4.3 and 4.3, and its p99 1,096, 7.5 and 7.2. **On a quiet host, Jolteon is faster.** It verifies no client signature, executes nothing,
sends no reply and does not sync its votes. Its figures cover the 78 to 99% of its sampled transactions that committed during the run.

## Other loads

One run each, unless several are listed.

| options | seconds | p50 | p99 | steal | target | result |
| --- | --- | --- | --- | --- | --- | --- |
| `--profile peak --rate 1000` | 6 | 2.8 | 5.7 | 1 | | |
| `--profile peak --rate 50000` | 6 | 4.4 | 7.0 | 1 | | |
| `--profile peak --rate 125000` | 6 | 5.0 | 8.4 | 1 | | |
| `--profile single-signature` | 10 | 31 | 134 | 1 | p99 10 | missed; nothing refused |
| `--profile peak --rtt-ms 2` | 10 | 23 | 45 | 1 | p99 20 | missed; the delay proxy shares the CPUs |
| `--profile peak --rtt-ms 30 --loss-percent 0.1` | 10 | 160 | 220 | 2 | p99 200 | missed |
| `--profile bursts` | 15 | 8.3 | 33 | 4 | p99 50, no refusal | **met** |
| `--profile hot-shard` (10 events per signature) | 15, 8, 8 | 9.2, 9.0, 8.9 | 53, 32, 40 | 2, 3, 3 | p99 50 | **met** in two of three runs |
| `--profile capacity --rate 600000` | 10 | 26 | 71 | 1 | | nothing refused |
| `--profile capacity --rate 750000` | 10 | 75 | 263 | 1 | | 0.1% refused; 4.9 events per signature |
| `--profile capacity` | 6 | 629 | ∞ | 0 | 1,000,000/s, p99 50 | missed: 816,000/s at 5.4 per signature, 13% refused |
| `--profile overload --rate 1500000 --threads 24` | 10 | 287, 253 | 806, 552 | 130, 25 | goodput 90% | missed: 581,000 and 650,000/s, 77 and 87% of 750,000, in 2.0 GiB; latencies are of admitted events |
| `--profile catch-up --fault wipe --kill-after-recovery` | 18 | 4.4 | 159 | 1 | votes in 10 s, p99 within 2× | **3.1 s**; p99 missed: 10 to 45 per second meanwhile and 319 in the second of the kill, against 6 |

Under that overload, over 98% of the cancels and over 97% of the events of accounts below 100/s had a receipt within 1 s, and about 22,000
events overtook one that was sent over 2 ms earlier. A run without `--threads 24` had a goodput of 880,000/s, but its generator lagged
by up to 4.6 s, so only 71% of its cancels were timely.
[Restart times](restart-time.md#restart-times-up-to-030) are measured separately.

The `--ordered` replay of an hour of Nasdaq AAPL orders (LOBSTER's sample) gave exactly the venue's 3,932
fills at commit `98038e4`.

## One faulty operator

`--profile peak --seconds 9 --fault NAME`, with a steal of at most 4. Every event was certified.
An *overtake* is an event, of 2,250,000, that executed before one that was sent over 2 ms earlier.

| | none | `kill` | `pause` | `partition` | `wipe` | `slow-leader` | `reorder` | `censor` | `equivocate` | `forge` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| p99 | 13, 24, 18, 27 | 24 | 18 | 17 | 28 | 18 | 19 | 20 | **42**, 24, **41** | 28, 23, 28 |
| max | 43 | 48 | 35 | 38 | 65 | 39 | 27 | 46 | 67 | 71 |
| most overtakes | 1 | 0 | 0 | 0 | 1 | 0 | 8 | 9 | 13 | 50 |

All meet the maximum of 250. The two in bold are at twice the median healthy p99. Against the best healthy run, they,
`wipe` and two `forge` runs **miss** that target. No overtake had a gap above 3.6 ms.
[The journal](byzantine-defences.md) has further runs on Zen 3.

## Distance from the hardware's limit

The third Zen 5 peak run. The floor applies unit costs measured on a less busy machine (7 µs per batched
verification at two replicas, 10 µs per signing, 3 µs each per event for execution and for I/O) to this traffic.

| µs of CPU per event, all four operators | floor | measured |
| --- | --- | --- |
| client sockets, ordering, write-ahead log, history | 12 | 35 |
| signature verification | 4 | 6 |
| execution | 12 | 18 |
| load generator | 7 | 21 |
| total (32 cores give 128) | 35 | 79 |

The profile's 10 ms bursts reach 2 to 4 times the mean and hold 6% of the events. The machine is 60% busy
at the mean, so bursts queue, and that sets p99. The largest gap is in the client sockets: each client writes to
four nodes every millisecond, and each node writes to every client for each block.

A receipt needs 6 one-way hops and 2 fsyncs, about 1.5 ms on an idle machine.
`--report` gives each stage's latency as `stage_latencies`.

## Other operations

`tools/time-operations.py EVENTS` with `qcx` on the `PATH`: four nodes and the commands on one otherwise idle
8-vCPU Zen 5 virtual machine, with 64 shards and default settings. The build is `9e42e23` with the
[three fixes](other-operations.md) that followed, without LTO. Cells are the median and the maximum
in ms, of 21 runs unless stated. A `qcx` command includes starting the process and connecting to the nodes.

| events in the history | 20,000 | 2,000,000 | 20,000,000 |
| --- | --- | --- | --- |
| one order, `POST /v1/orders` | 6.6, 16 | 4.8, 6.5 | 5.4, 13 |
| one order, `qcx order` | 16, 18 | 24, 40 | 17, 118 |
| `qcx deposit` | 17, 36 | 29, 60 | 18, 19 |
| `GET /v1/balances`, all shards | 9.0, 14 | 7.3, 9.0 | 8.9, 12 |
| `qcx balance`, all shards | 24, 61 | 37, 60 | 24, 31 |
| `qcx orders`: 200, 20,000 and 200,000 open orders; 5 runs | 31, 39 | 103, 123 | 1,135, 1,533 |
| `GET /v1/markets/{pair}/book` | 4.3, 9.3 | 3.3, 4.2 | 5.5, 14 |
| `qcx book --levels 10000`: 200, 10,000 and 10,000 levels | 14, 34 | 44, 102 | 41, 75 |
| `qcx verify`, offline | 6.5, 10 | 6.8, 8.0 | 6.7, 22 |
| an old ID, `qcx order --id` | 24, 54 | 34, 57 | 28, 39 |
| the same from a directory archive | | | 35, 74 |
| 20,000 old IDs from the whole history, `qcx load`; 1 run | 455 | 9,396 | 33,480 |
| the same with the archive; 1 run | | | 26,427 |
| `qcx load` of 67, 6,667 and 66,667 accounts with two deposits each; 1 run | 316 | 803 | 5,511 |
| `qcx load` of all events as preload rows; 1 run | 408 | 5,159 | 67,421 |
| `qcx audit`; 3 runs | 75, 152 | 1,231, 1,390 | 14,300, 15,470 |
| `qcx backup` of 2, 105 and 1,222 MB to the same disk; 3 runs | 13, 14 | 141, 141 | 2,315, 4,962 |
| `qcx restore`; 3 runs | 12, 12 | 116, 121 | 1,197, 1,264 |
| idle CPU per node, % of a core | 0.8 | 1.2 | 2.8 |

Preload rows share a signature among up to 256 events, so this history is cheaper to load and audit than
live traffic. Its batches are large, and each old ID reads its whole batch. A build that ignores
`.cargo/config.toml`, such as `cargo install --git`, needs `AWS_LC_SYS_NO_JITTER_ENTROPY=1`; otherwise each
command that connects takes about 40 ms longer.

**Connections.** The machines' limit of 20,000 open files allows 14,564 clients per node. Four 8-vCPU
servers and four 4-vCPU load machines ran `qcx-lab load --profile peak --rate 10000 --seconds 15 --accounts 14400
--resting-orders 100000 --client-per-account`:

| 14,400 clients, each connected to all four nodes | |
| --- | --- |
| all connect at once | 3.9, 4.1 and 7.0 s |
| all reconnect to a restarted node | 4.0, 5.1 and 4.4 s |
| latency in one run before the connection fixes, with no refusal or wrong answer | p50 22 ms, p99 45 ms |
| one node during that run | 1.7 cores, 813 MiB |
