Its page layout, B+ trees and prefetch steps are superseded by [a hot shard on two threads](hot-shard.md).

# Memory stalls in execution

## Problem

Matching, leaf encoding and the state root took 3.7 µs per event and replica on `peak`, and 4.5 µs on `listing`. The profile showed
stalls in the prefetch passes themselves, and the goal was half that time. **The goal is missed**: a replay gained 24 to 36% on `peak`
and 7 to 11% on `listing`. The hot shard's longest jobs did not get faster.

## Method

`measure_execution` replays a node's history, compares every header, and writes 4 MiB between jobs to evict the caches. There is one 4 s
recording per profile. Compilers saturated the virtual machine, and one binary varied by up to 2× between runs. So the versions
of a comparison shared one core, and each counted its own thread's CPU time over 250,000 events.

## What a prefetch costs

A microbenchmark prefetched 64 random lines of 384 MiB, with huge pages requested:

| instructions between two prefetches | 0 | 30 | 90 | 210 | 600 |
| --- | --- | --- | --- | --- | --- |
| ns per line | 16 | 24 | 33 | 76 | 166 |

A single prefetch took 230 ns to retire, and 450 ns until the data arrived. We infer that it waits for its page walk, and so overlaps
only with the prefetches in the reorder buffer; the machine has no performance counters to confirm that. In a run of 256, a line costs
9 ns, and four adjacent lines about 20. `PrefetchQueue` therefore collects the addresses and issues them back to back.

## Changes

Each cell is in ns per event, and each column is one comparison. Builds took up to 10 minutes, so the commits were timed in two groups only.

| version | `peak` | | | `listing` | | |
| --- | --- | --- | --- | --- | --- | --- |
| before | 4,139 | 3,391 | 2,923 | 3,929 | 3,463 | 3,233 |
| with drafts of 1 and 2 | 3,725 | | | 3,865 | | |
| with 1 to 6 | 3,163 | 2,186 | 2,187 | 3,648 | 3,186 | 2,862 |

In another comparison, the drafts of 1 and 2 gained 12% on `peak` and 13% on `listing`. The figures below are the affected symbols' ns per
event on `peak`, from separate profiles, so they are estimates.

| change | effect |
| --- | --- |
| 1. The queue; chains that advance in rounds; fills and price bitmaps prefetched with the window (16dbd66) | Not separated from 2. Alone, with windows of 192 events, it gained nothing. |
| 2. State tree nodes are hashed in place while their parents load (0d959c0) | `update_trees` 364 → 195, part of which moved to `flush` |
| 3. A small slot index has one inline partition, which saves 2 KiB per engine (43060c1) | removes a stall of 50 |
| 4. A branchless search of B+ tree nodes, and one root prefetch per request (9a438bb) | not visible |
| 5. A shard's leaves and changed records are copied directly after its batch, with the job's buffers (68f8653) | 330 → 190 |
| 6. Pages of 1 KiB instead of 4, and prefetching in the snapshot encoder (0d7b733) | see below |

In a cluster, the four nodes' workers, which also verify signatures, took 24.7 and 24.0 µs per event on `peak` before, and 21.4 and 20.3 after.
On `listing` they took 32.5 before, and 31.4 and 31.8 after. Other commits differ between those two builds, among them checkpoints twice as often.
The p99 of `listing` was 57 ms before, and 138 and 145 ms after; an older build had 113 ms. The cause was not isolated.

### Snapshots

`engine_benchmark` with 2,000,000 orders and three seeds, all six runs at once on an otherwise idle machine:

| | before | after |
| --- | --- | --- |
| Zipf accounts, ns per event | 2,611, 2,377, 2,372 | 2,044, 2,049, 1,991 |
| uniform accounts | 2,143, 2,337, 2,404 | 2,209, 2,743, 2,176 |
| Zipf, while a snapshot is held | 3,262, 3,572, 3,849 | 3,143, 4,328, 3,240 |
| encoding the snapshot, ms | 441, 427, 465 | 241, 318, 233 |
| 20,000 fills, ms | 24, 25, 17 | 18, 26, 17 |
| `cancel_all` of 100,000 orders, ms | 33, 35, 24 | 33, 44, 31 |
| resident bytes per order | 281 | 301 |

This benchmark does not use change 5. Encoding is faster, so pages are shared for a shorter time. The smaller pages show no gain of their own.
They explain about 5 of the additional 20 bytes per order, and the rest is not located.

## What lost

| attempt | result on `peak` |
| --- | --- |
| Windows of 192 events instead of 48 | 11 and 13% slower. Windows of 24 to 96 are equal, so 64 stays. |
| Loads instead of prefetches, in case prefetches are dropped | 5 and 8% slower |
| A load after every 64 or 256 prefetches | 0 to 9% slower, and execution still missed the cache |
| A fence after every 32 prefetches | 8 and 13% slower |
| Prefetching into the level 2 cache only | 52% slower |
| Pages of 18 records, so that no leaf spans two, with forced inlining of the searches | 4 and 5% slower; 1% faster on `listing` |

We expected large windows to win, because each round has a fixed latency. But even loaded lines were gone about 200 events later. A guess is that
the other hardware thread of the core evicts them.

## Roofline

By a count from the code, an event of `peak` touches about 90 cache lines, which is 1.1 µs at 12 ns each. Hashing takes 0.35 µs. The replay's 2.2 to
3.2 µs is 1.5 to 2.2 times their sum. In a profile of 3.2 µs, `flush` has only 0.37. Computing the addresses has about 0.55, hashing 0.38, the other
state tree work 0.28, and the B+ trees 0.23; the rest is flat. The wrong guess was that nearly all time is stalls: prefetching searches every index
a second time. Not tried: passing the slots that it finds to execution, and hashing a hot shard's batch on another thread.
