# The cost of history, lookups and checkpoint writes

## Problem

On `retail`, the four nodes spent 2.1 cores on history and 2.7 on lookups, and the machine was saturated. A resubmission's p50 was
871 ms, against 208 for all events. Each lookup passed the history stage twice, and that stage's iteration had a p99 of up to 100 ms:
it wrote, synced and flushed the index while it held the locks that lookups need.

## Method

Cores are those of all four nodes on one 32-vCPU virtual machine, at a steal time of at most 0.2%. Each figure is one run of 4 to 18 s,
mostly under `perf`, and other changes landed between the builds. The three alternating runs are missing. Where two changes share a
run, the profile separates them.

| threads | `retail` before | after | `peak` before | after |
| --- | --- | --- | --- | --- |
| history | 2.11 | 1.11 | 0.89 | 0.66, 0.66 |
| lookup | 2.66 | 1.05 | | |

The first `retail` run was so overloaded that the SDK probably hedged many lookups. At 150,000 events/s, history fell from 1.31 to
0.74 cores, but lookups only from 0.74 to 0.64, which now includes their queue. **The goal of half is met only at the full rate of `retail`.**

## Lookups

| change | own gain |
| --- | --- |
| A stage of their own on the lookup threads, and catalogs that no write or sync keeps locked | The mean wait for the stage fell from 2.6 to 0.14 ms, twice per lookup. At 150,000 events/s, it fell from 0.53 to 0.09 ms. Two of five wake-ups are gone. |
| A Bloom filter and a page directory for the newest index files | `pread64` fell from 0.87 to 0.27 cores. Fewer hedges share that gain. |
| Groups of 16 leaves or 4 KiB instead of 32 or 8 KiB | Hashing fell from 8.7 to 5.6 µs per resubmission. We computed 2 to 6 B more per event. |
| The SDK hedges at most one lookup in 100 ms at once | Five consecutive resubmissions send 6 lookups; each of them was hedged before. Not timed in a cluster. |

A resubmission is still slower than a new order: a p50 of 26 to 28 ms against 21 to 22 at 150,000 events/s, and 30 against 21 before.
It is a new order's whole path on four nodes, which certifies that the number is used. Then comes one round trip to one node: frontend,
execution, lookup stage, frontend. Execution authorizes the lookup, and waits for the shard's current job to do so.

We did not build a lookup that starts together with the submission. A client knows that a number is used only if it has the result, and
then it has no reason to resubmit. Guessing would cost a search of every index file for each new order with a sparse ID.

## The page cache

The guest returns free pages to its host, so a new page of the page cache costs up to 3 µs per KiB. The block is 74% of a record on
`retail` and 44% on `peak`, and no lookup reads it. A probe wrote records of 136 KiB, of which 44 KiB were to stay cached:

| writes | µs of CPU per KiB, two trials |
| --- | --- |
| all cached | 0.54, 2.25 |
| all `O_DIRECT`, which makes [lookups wait for seconds](history-lookups.md) | 0.16, 0.15 |
| the block with `O_DIRECT` | 1.02, 0.88 |
| the block with `RWF_DONTCACHE` | 0.97, 1.21 |
| the block in its own write, and `POSIX_FADV_DONTNEED` after the sync (chosen) | 0.83, 0.86 |
| one write, and the same advice | 0.45, 0.50; rejected because the advice skips a folio that also holds results |

One build with and without eviction:

| case | history cores without | with | `pwrite64` and `fadvise64` without | with |
| --- | --- | --- | --- | --- |
| `retail` at 150,000 events/s, after another process took most small free blocks | 1.19 | 0.74 | 0.72 | 0.16 |
| `peak`, with about 6 GB of small free blocks | 0.63 | 0.66 | 0.10 | 0.13 |

So eviction gains only where new pages are expensive. The profiled runs in the first table's "after" columns had cheap pages, and the others did not.
For a freshly started machine, we computed about 0.2 cores more on `peak`. Blocks for a peer that catches up now come from the device.

## The write-ahead log's fsync

Four probe threads each wrote and synced 20 KiB about every 0.8 ms, while four others appended with `O_DIRECT`:

| concurrent writes | p99 of the sync in ms, two trials |
| --- | --- |
| none | 0.55, 0.46 |
| 512 KiB at 64 MB/s each | 1.55, 1.48 |
| 256 KiB | 0.95, 0.85 |
| 128 KiB (chosen) | 0.79, 0.79 |
| 64 KiB | 0.72, 0.76 |
| 128 KiB at 32 MB/s, which would lengthen a restart | 0.73, 0.60 |

Checkpoint writes had 260 to 512 KiB. An index flush wrote 3 MB at once, and now writes 256 KiB per step. The nodes' histogram is too
coarse to show either gain: its p99 bound stayed at 2.5 ms on `peak`.

## Attempts that lost

| attempt | result |
| --- | --- |
| A bucket sort of index entries (`64c4be6`) | 0.13 cores including the filter, against 0.10 for the standard sorts. Reverted. |
| Varints of up to three bytes without `memcpy` | 57 instead of 70 ns per order in a probe, but the checkpoint threads took 0.48 cores instead of 0.42. Dropped. |

## Disk growth

A record of `peak` had 44 KB: 22 of leaves, 17 of requests, and 2 each for the key table and the arrival logs with their keys. With the
index, we computed about 112 B per event. Short runs report more, because they count a second checkpoint file: about 200 B in 7 s, and 141 B
in 18 s. So the format stays. On an overloaded `retail`, keys of requests that other blocks sequence were 19% of a record.

## Figures of the resulting stores

On a 32-vCPU AMD Zen 5 guest with a virtio disk, oversubscribed by other jobs. Run the examples with
`cargo run --release -p CRATE --example NAME`.

| figure | value | method |
| --- | --- | --- |
| durable write of 50 KB to the log, p50 | 0.65 and 3.9 ms | `qcx-storage`, `measure_storage`, 2 runs |
| index size | 12 B per key, and about two keys per event | the same |
| growth of the data directory per event, including a second checkpoint | 141 B in 18 s of `peak`; 363 B in 7 s of `retail` | `qcx-lab bench`, single runs |
| CPU time of history per event and node | 0.7 µs on `peak`; 1.1 µs on `retail` | the same |
| CPU time of the lookup threads per resubmission on `retail` | 47 µs | the same |
| opening the stores with 100, 10,000 and 300,000 archived segments (a month at peak) | 1, 2 and 8 ms | `qcx-archive`, `measure_restart`, 3 runs each |
| `qcx audit` of 5,500,000 events of `peak` and its setup | 3.7 to 3.8 s; 1.1 s with `--from-checkpoint` | otherwise idle machine, cached history, 3 runs |
| `qcx audit --follow` at 250,000 events/s | under 0.4 s behind at each line, on 2.2 cores and 0.85 GiB | one run of 8 s with one group, beside four nodes and the load |
