Superseded by [the execution pipeline](execution-pipeline.md).

# Executing one group on several threads

## Problem

One group may hold all 64 shards. Serial execution took 6.2 µs per event in blocks of 250 one-event
requests and 2.6 µs in blocks of 1,000 events at 4 per request. That is 1.5 cores at 250,000 events/s and
2.6 cores at 1,000,000.

## Method

`cargo run --release -p qcx-replica --example stage_cost -- EVENTS_PER_BLOCK EVENTS_PER_REQUEST WORKERS
MIN_EVENTS_PER_THREAD SEED`: 300,000 events, 64 shards and 30,000 accounts with Zipf distributions, books
that start empty, no I/O. Figures are wall time in µs per event of the median block, one for each of three
seeds. The 32-vCPU machine was busy with compilations (load average 28 to 42), which penalizes every wake-up.
In the worst parallel run the mean was 1.5 times the median.

## Options

| block | workers | serial | any idle worker (chosen) | fixed worker per partition (commit fa1cdc8) |
| --- | --- | --- | --- | --- |
| 64 events, 1 per request | 3 | 6.9, 9.8, 8.0 | not measured | 8.8, 11.2, 7.4 |
| 250 events, 1 per request | 3 | 5.8, 6.2, 8.7 | 3.1, 4.2, 5.5 | 3.3, 6.0, 5.6 |
| 1,000 events, 4 per request | 3 | 2.4, 2.6, 2.9 | 1.2, 1.4, 2.2 | 1.2, 1.9, 1.8 |
| 1,000 events, 4 per request | 7 | | 1.6, 1.1, 2.1 | 1.9, 1.9, 1.6 |

Partitions are ranges of consecutive shards, so their outputs concatenate in leaf order. The serial part
distributes request indices, concatenates, builds the tree's inner nodes and signs.

With the engine's prefetching and the defaults (3 workers, 64 events per thread), on new seeds, with four
runs at a time:

| block | execution, serial | execution, 3 workers | intake | delivery |
| --- | --- | --- | --- | --- |
| 250 events, 1 per request | 5.1, 4.8, 4.2 | 3.4, 4.0, 3.7 | 10.4, 11.0, 8.8 | 0.63, 0.63, 0.55 |
| 1,000 events, 4 per request | 2.0, 1.9, 1.9 | 0.98, 1.05, 1.35 | 2.6, 2.8, 2.6 | 0.16, 0.15, 0.15 |

At 250 events the means show no gain on this busy machine: 5.1, 5.0 and 4.3 serially, against 3.6, 5.4
and 4.9. One group is at its limit near 1,000,000 events/s. Several groups avoid the join after each block.

## Wrong guesses

- Keeping each partition on one worker was expected to win through warm caches. It was faster in only 2 of
  9 pairs, and it wakes all workers for every parallel block.
- Seven workers were no better than three. The hottest shard has a sixth of the events.
- Scalar hashing of leaves was expected to matter enough to pad leaves for SIMD hashing. BLAKE3's scalar
  compression was 1% of the profile, so the leaf format stays. Execution time is in the engine's lookups
  and state trees, and intake time is in curve arithmetic.
- A set of logged-in keys per connection was 1.6% of the profile. Login checks now use the index that
  delivery uses. The change is smaller than the noise of these runs.
