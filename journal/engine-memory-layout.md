# The engine's memory layout

The prefetch passes and page sizes are superseded; see [memory stalls in execution](execution-memory-stalls.md).

## Problem

The budget was 1.5 µs per event, including leaves and the state root, with 2,000,000 resting orders.
The first version (commit c024370) used `BTreeMap` for price levels and each account's orders, and
`HashMap` for accounts and balances. It assumed about 15 cache misses per event at 100 ns. It took
5.4 to 7.5 µs, and the profile was flat across every function that first touches a structure.

A pointer chase over 512 MB showed the wrong guess. On this KVM guest a dependent miss costs 242 ns with
huge pages and 421 ns without; an independent one costs 12 to 18 ns. The budget allows six dependent
misses, and no layout reaches an account, its numbers, a balance, a level, an order, its neighbours and
two Merkle paths in six. The misses of different events must overlap.

## Options

Median time of a 250-event block, in µs per event, from `engine_benchmark` with Zipf accounts. Other
work saturated the machine throughout (load average 30 to 70 on 32 vCPUs). Runs on different cores
differed by more than the changes did, so the versions of each comparison alternated on one core every
400 ms. Each cell has three seeds.

| Version | First comparison | Second comparison |
| --- | --- | --- |
| A. Standard maps | | 8.0, 8.8, 8.0 |
| B. Prefetch passes over 32 requests (commit e264f54) | 3.3, 4.4, 3.4 | |
| C. B, and prefetches of page pointers, dirty records and accounts | 2.6, 4.0, 2.9 | |
| D. C with 4 KiB pages instead of 1 and 2 KiB (current) | 2.7, 3.8, 2.7 | 2.8, 2.8, 2.8 |

- B needs containers that expose an address before it is read, which the standard maps do not: an
  open-addressing index, sorted arrays for an account's orders, and hashed levels with a bitmap for
  price order. The containers were not timed without the prefetch passes.
- C followed from `perf annotate`. The prefetch passes themselves stalled on page pointers, and records
  were evicted again between execution and hashing. Its parts could not be separated from the noise.
- D is within noise of C, and costs 5 B per order. It stays because it was faster in all three runs
  while a snapshot was held (3.9, 3.6, 3.4 against 4.0, 5.6, 3.7), contrary to the expectation that
  larger pages make copying worse.

The budget is missed by a factor of 2 to 3, and there is no measurement on an idle machine. Not tried:
prefetching the makers of a marketable order, inline balances, and a wider Merkle tree.

## Snapshots

Only replicated state is copy-on-write: orders, balances and accounts, in pages behind a two-level
directory. A snapshot of one 2,000,000-order shard takes 9 µs. Cloning the whole engine would also
share the indexes and Merkle trees, and the execution thread would then copy them after each snapshot.
Instead a restore rebuilds them (1.6 s for that shard, after 1.1 s of decoding and validation).

An order's slot is its position in the Merkle tree, so an update needs no rebalancing. The cost is that
the free list is replicated state, and equal books with different histories have different roots.

## Page faults

No large container is reallocated as a whole, yet blocks had a p99 of 10 ms while the
heap grew. The first touch of memory cost 3 to 15 µs per 4 KiB on this guest, or up to 8 ms for one huge
page. With a snapshot held, an event took 15 µs on fresh memory and 5.3 µs on a heap that had been
touched before. A node should touch its heap at start and not return it to the kernel.

## Bugs found

- When a tree gained a level, the previous root was not stored as the new level's first child. The
  benchmark's comparison with a restored engine found it. Tests now make it after every block.
- The reference matcher disagreed on the order in which a dead-man switch cancels, and on the rejection
  reason for revoking the owner key, listing a pair with an unknown asset, and an expired order that
  also overflows. No fill or balance differed. The engine adopted the reference's results.

## The engine benchmark before release 0.4.0

The example `engine_benchmark` of `qcx-engine` counts the CPU time of the engine alone on one thread, including leaves and the state root: 2,000,000
resting orders, 64 shards, 400 pairs, 30,000 accounts in 7 shards each, 250 events a block. These are
three seeds on a 32-vCPU Zen 5 guest that other work kept saturated (load average 170).

| Measure | Result |
| --- | --- |
| Event, Zipf accounts | 4.4 to 4.5 µs |
| Event, uniform accounts | 5.0 to 5.4 µs |
| Event, first 50,000 after a snapshot | 6.3 to 8.5 µs |
| Order with 20,000 fills | 20 to 24 ms |
| `cancel_all` of 100,000 orders | 36 to 63 ms |
| Cascade of 100,000 stops, one seed | 202 to 231 ms |
| Memory per resting order, with accounts and the generator | 284 B |
| Snapshot (75 MiB): create, encode, decode, restore | 0.6 to 1.0 ms, 0.4 s, 1.0 s, 1.2 to 1.3 s |
