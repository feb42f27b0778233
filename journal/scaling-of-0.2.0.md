# Scaling of release 0.2.0

These were the manual's figures, from which [its sizing table](../docs/scaling.md#sizing) was first derived. Latencies are in ms, with one value per run, [on shared virtual machines](#method-and-limits).
Runs last 60 s unless stated. A refused event has infinite latency, even if its retry succeeds.

## Groups on one node

These are single runs of `qcx-lab bench --profile peak --seconds 5 --groups N` on one shared 32-vCPU machine.

| groups on one node | 1 | 2 | 8 | 64 |
| --- | --- | --- | --- | --- |
| p50, ms | 7 | 7 | 9 | 22 |
| CPU time of the four nodes, µs per event | 49 | 53 | 62 | 70 |

## Scale out

These runs use `--profile single-signature --rate 1000000 --accounts 300000 --resting-orders 20000000`. The target is a p99 of 50.

| servers | p50 | p99 | max | refused | result |
| --- | --- | --- | --- | --- | --- |
| 32 | 24, 22, 22 | 55.3, 46.7, 49.7 | 125, 132, 131 | none | The median meets the target, and one run **misses** it. |
| 16 | 74, 83, 74 | 1,445; ∞; 449 | ∞ | 0.09%, 1.5%, 0.05% | **missed** |

On 32 servers, a node used at most 1.5 GiB. The busiest shard has 16% of the events, and its cell had a p99 of 62 to 69.

One cell's capacity depends on the events per signature. These are single runs of 10 to 12 s, with nothing refused.

| `--profile` | events/s | events per signature | clients | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| `single-signature` | 160,000 | 1 | 8 | 17 | 28 |
| `single-signature` | 250,000 | 1 | 16 | 29 | 79 |
| `capacity --resting-orders 300000` | 1,000,000 | 5 | 64 | 74 | 135 |

## Power loss at one operator

One operator's servers lose power about 20 s into the run, and restart 9 s later. The two versions alternated on the same machines.

| load | version | p50 | p99 | longest wait | refused |
| --- | --- | --- | --- | --- | --- |
| `peak`, 4 servers | 0.1.0 | 24, 43, 49 | 41, 88, 97 | 75, 182, 189 | none |
| | 0.2.0 | 23, 21, 31, 26 | 42, 42, 64, 55 | 75, 98, 140, 86 | none |
| `crash`, 8 servers | 0.1.0 | over 31, 25, 24 | over 2,600; 1,490; 1,581 | over 70,000; 7,193; 35,287 | some, 0.6%, 0.6% |
| | 0.2.0 | 27, 23, 23, 20 | 167, 138, 115, 403 | 333, 226, 229, 607 | none, none, none, **0.4%** |

- On `peak`, the hosts differ more than the versions. One server lost 2.4 cores to steal time in the second run of 0.1.0, and 1.2 in the third run of 0.2.0.
- **Four servers do not carry `crash`.** Even without a fault, they refused 7% of a run of 26 s. A shock has more requests than the
  260,000 per second that one ordering thread commits.
- At peak, the restarted node served after 5.9 and 7.8 s. In the second run of 0.2.0 of each load, it stayed down.
- The first `crash` run of each version has an incomplete record. That of 0.1.0 was not checked, and that of 0.2.0 lacks one generator's final reads.

Three replicas do not wait for the fourth. If one fails while another lags, the cell stalls until the lagging one has caught up.
[With 0.1.0](scaling-of-0.1.0.md#a-fault-while-another-replica-lags), that took 0.5 to 1 times the lag at peak.

## Power loss at all four operators

All four servers of a cell lost power at peak, within about 2 s, and restarted at once. In three runs of 26 s, the final balances,
books and feeds included all 625,000 fills that had a receipt.

| | seconds |
| --- | --- |
| from the restart until three nodes served | 1.4, **2.3**, 1.9 |
| until the fourth served | 6.2, 3.5, 2.4 |
| slowest event, including the outage | 5.7, 7.5, 7.5 |

The nodes refused part of the backlog at first, and every event was certified on retry. The requests in flight at the loss did not keep
fair order.

## Where the time goes

A plain TCP echo of 200 bytes, on the links of the `peak` cell:

| round trip | p50 | p99 |
| --- | --- | --- |
| idle, between servers | 1.7 to 2.4 | 3.0 to 5.0 |
| idle, from a generator to a server | 2.3 to 3.1 | 4.1 to 7.1 |
| at peak, between two servers without steal time | 1.5 | 4.3 |
| at peak, to a server that lost 1.2 cores to steal time | 4.9 to 5.4 | 14 to 15 |

The next table covers the same seconds, before the fault in the third run of 0.2.0. Two servers had steal time, so every quorum
needed one of them. Its figures are the means of the `qcx_stage_*` metrics on that server.

| part | ms | explanation |
| --- | --- | --- |
| wait for the generator's next send | 1 | half of the send interval |
| to the nodes, and the receipt back | 6.5 | The remainder of the total. The echo takes 5.4. |
| from a block's consensus time to its commit | 18 | Four one-way delays take 10 by the echo. Two log writes take up to 3.4 each, and a block starts every 7. |
| execution and signing | 4.7 | 1.6 on the servers without steal time |
| **median latency** | **30.5** | The network is about half of it. |

Inputs waited less than 1 ms for any of these stages. The commit time compares two machines' clocks, so it may be off by 2 ms.
A server sent its clients 8 to 13 MB/s (0.1.0: 40 MB/s), and its peers 7 MB/s.

## Method and limits

- Servers and load generators are 8-vCPU AMD EPYC (Zen 5) virtual machines with 32 GiB, on shared hosts. No run was free of steal time.
  In each run on 32 servers, some server lost over 1 core. An fsync takes about 1 ms.
- Traffic passes through a user-space tunnel with a 60,000-byte MTU, which takes over 1 core of each server. With all links of a cell busy, a machine
  receives 130 to 290 MB/s. TCP uses CUBIC.
- A power loss drops unsynced buffered writes. It keeps direct writes and tears no block, so only the simulator tests those.
- Nodes have default settings and one group each.
- Each run has four load machines, or 16 for scale out. They run `qcx-lab load` with 64 clients in all,
  `--max-requests-in-flight 8192` and `--send-interval-us 2000`, or 4000 for `crash` and `capacity`. That gives `peak` 8 to 9 events per signature, and `crash` 2.9.
  The clients of one machine share verified headers.
- `qcx-lab check` found no violation. Three `peak` runs needed `--clock-tolerance-ms 200`, because two generators' clocks were 151 ms apart.
- Wide-area links, a replaced server and a connection per account were [last measured with 0.1.0](scaling-of-0.1.0.md).
  [The journal](separate-machines.md) has the bottlenecks.
