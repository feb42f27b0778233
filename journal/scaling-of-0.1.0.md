# Scaling of release 0.1.0

These were the manual's figures. [Those of 0.2.0](scaling-of-0.2.0.md) followed. Latencies are in ms, with one value per run.
Runs last 60 s unless stated. A run *holds* if every event is certified and none is refused.

## Scale out

All rows have one signature per event, 64 clients and 64 shards. The runs on 32 servers
have 300,000 accounts and 20,000,000 resting orders, and the others have a tenth of each. Every run held, with no
violation. On 32 servers, a node used 2 to 3 cores and about 1.3 GiB.

| servers | events/s | send interval | p50 | p99 | max | p99 of at most 50 |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | 125,000 | 8 | 25 | 45 | 91 | met |
| 4, another cell | 150,000 | 8 | 41 | 90 | 165 | **missed** |
| 8 | 250,000 | 8 | 26 | 59 | 143 | **missed** |
| 16 | 500,000 | 4 | 24 | 46 | 112 | met |
| 32 | 1,000,000 | 4 | 22, 23 | 49.2, 84 | 109, 293 | met once, **missed** once |

Each miss involved machines that lost 0.6 to 4 cores to steal time. In the slower run on 32 servers, five of
the eight cells had a p99 of at most 42. Every server had at least 2 idle cores.

## Scaling curve

![Offered rates and their p99, by number of servers](scaling.svg)

4, 16 and 32 servers each met 50 ms once at 125,000 events/s per cell. That is linear, but **too few runs to
establish the target of 80%**: 8 servers missed at that rate, and only 4 servers were offered a higher one.
In runs of 10 s, a cell's best p99 at 150,000 events/s was 49. Against that rate, 32 servers reach 83%.

Capacity without a latency limit was measured separately. The runs with fewer than 32 servers had only 12 to 32 clients.

| servers | highest rate at which all runs held | p99 | higher rates |
| --- | --- | --- | --- |
| 4 | 200,000 | 54, 62 | 250,000: 27%, 45% and 48% refused |
| 8 | 500,000 | 166 | 600,000: 59% refused |
| 16 | 800,000 | 82 | 1,000,000: 37% refused |
| 32 | 1,000,000 | 93, 108, 133 | 1,300,000: 0.03% refused, in one cell; 1,600,000: refusals in 3 of 8 cells |

By this measure, 32 servers held 63% of linear, which **misses** the target; the run at 81% refused a few
events. The busiest shard has 16% of the events and cannot be divided. Capacity depends on the hosts: on four
other cells, 5 of 17 runs of 10 s refused events at 200,000/s. An overloaded cell's goodput fell to about half
of its capacity.

## Peak load and faults

These runs use the `peak` profile, which has 4.5 to 4.9 events per signature. Each operator is a site of its own.
Unless stated, a row has one run on each of the same two cells.

| case | servers | p50 | p99 | max | result |
| --- | --- | --- | --- | --- | --- |
| least round trip, 3 ms | 4 | 46, 28 | 83, 50 | 124, 84 | The target of 20 at 2 ms is **missed**. |
| 30 ms and 0.1% loss, also to the clients; first cell, CUBIC and BBR | 4 | 157, 159 | 219, 220 | 341, 290 | The target of 200 is **missed**. |

### One operator fails

Each of these runs has four servers at peak load. The fault starts about 20 s
into a run of 60 s, or of 120 to 150 s for a replacement. *Healthy* is the median of the per-second p99 before
the fault, and p99 covers the whole run. The targets are twice the healthy p99 and a maximum of 250.

| case | healthy | p99 | max | the node voted after, in s |
| --- | --- | --- | --- | --- |
| one site cut off | 42, 62, 49, 45 | 50, 118, 78, 48 | 115, **328**, 165, 157 | |
| a server destroyed and replaced | 67, 36, 36 | 94, 52, 54 | 196, **315**, 109 | 4.3, 5.1, 7.0 |
| power loss, with a restart after about 8 s | 54, 60, 60 | 64, 97, 69 | 128, 201, 163 | 5.9, 5.8, 6.6 |

Every event was certified and none was refused. Two of the ten runs **missed** the maximum, each in one second.
The first was 34 s after the cut, on a cell with a server that lost 1.1 cores to steal time. The second was
during the new node's catch-up. With three replicas, every receipt waits for the slowest.

### A fault while another replica lags

Three replicas do not wait for the fourth, so if one fails while another lags, the cell stalls until the lagging
one has caught up. Here one node was stopped at peak, and another was killed when it resumed. Every event was
certified, the refused ones on retry. [The journal](fetch-retransmission.md) has more runs.

| stopped for | slowest event | refused, of 15 s of load |
| --- | --- | --- |
| 0.5 s | 445 | none |
| 1.2 s | 1,176, 995 | 0.7%, 0.3% |
| 3 s | 2,359 | 3% |
| 3 s, with all nodes on one 32-vCPU machine | 1,428, 1,636 | some |

### Power loss at all four operators

All four nodes were stopped together at peak, lost power and their unsynced writes, and restarted about 4 s later.
In three runs, the final balances, books and feeds included all of the about 830,000
fills that had a receipt. The nodes voted 1.0 to 2.0 s after their start, and the median latency was normal again
about 9 s after the loss.

Meanwhile the SDK refused up to 1% of a run's events because `max_pending_count` was reached, counting the cancels
of such orders. Every event that it accepted was certified. The requests in flight at the loss did not keep
[fair order](../docs/guarantees.md#limits).

## A connection per account

With `--client-per-account`, 30,000 accounts sent the peak to 32 servers. An account has one client in
each cell that it uses: 55,847 clients with about 223,000 TLS connections. The run held, with p50 27, p99
122 and a maximum of 1,553. The machines' limit of 20,000 open files rules out a single cell.

## Method and limits

- Servers and load generators are 8-vCPU AMD EPYC (Zen 5) virtual machines with 32 GiB, on shared hosts.
  Single machines lost over 2 cores to steal time. An fsync takes about 1 ms.
- Traffic passes through a user-space tunnel with a 60,000-byte MTU. With all links of a cell busy, one
  link carries 20 to 130 MB/s. Overloaded servers still had 2 to 4 idle cores, so these figures are not the
  node's CPU limit. With this MTU, 0.1% loss hits fewer messages than on an ordinary network.
- Nodes have default settings and one group each. TCP uses CUBIC.
- Each cell has two load machines, or three in the capacity rows for 4 and 8 servers. They run
  [`qcx-lab load`](../docs/benchmark.md#separate-machines) with 4 to 6 threads, `--send-interval-us 4000`, which adds
  2 ms to the median, and `--max-requests-in-flight 8192`. Runs have this send interval and at least 64
  clients, unless stated. The clients of one machine share verified headers.
- `qcx-lab check` found no violation in the runs that it checked.
  [The journal](separate-machines.md) has earlier runs and the bottlenecks.

## Twice capacity

Each row is one run of 0.1.0 on its own 8-vCPU virtual machine, which
ran four nodes and the generator. No answer was wrong, and no operator used over 951 MiB.

| events per signature | capacity | goodput | admitted p50, p99 in ms | timely cancels | timely events of accounts below 100/s | recovery in s |
| --- | --- | --- | --- | --- | --- | --- |
| 4 to 5 | 175,000 | 96% | 331, 1,436 | 95.7% | 94.3% | 9.7 |
| 4 to 5 | 225,000 | 105% | 309, 856 | 99.6% | 97.3% | 7.5 |
| 4 to 5 | 250,000 or more | 98% | 304, 864 | 99.6% | 99.8% | 7.7 |
| 1 | 80,000 | 91% | 340, 1,523 | 95.7% | 99.9% | 11.7 |
| 1 | 80,000 | 107% | 359, 1,135 | 98.3% | 100% | 10.0 |
| 1 | 90,000 or more | 101% | 350, 1,328 | 98.8% | 100% | 9.9 |

On 32 vCPUs, one 5 s run at 2,000,000 events/s, twice the `capacity` profile, had a goodput of 1,383,000/s in 1.2 GiB. Admitted events had a p99 of
458 ms. 99% of the cancels were timely, as were all events of accounts below 100/s.
