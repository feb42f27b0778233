# History: records that a lookup reads in parts

A [later entry](history-cost.md) changes the threads, the size of a subtree and what stays in the page cache.

## Problem

At `75ce7b0`, `retail` had a p99 of 51 s, `crash` waits of 22 s, and 20,000 old IDs took 33 s. Each lookup read a whole
batch from the device, decompressed it and hashed every leaf, on the thread that also appends.

## Method

All figures are single runs of 6 or 8 s, without LTO, on one shared 32-vCPU machine. Steal time was 0.5 to 38%, and other
changes landed between the runs. The required three alternating runs are still missing, so only large differences count.

## The record

| option | result |
| --- | --- |
| store every Merkle node | Not built. It adds 64 B to a leaf of about 50 B. |
| put the leaf's position in the index | Not built. It saves one read, but merges would mix two entry formats. |
| compress each part | Not built. Deflate shrank the leaves of a light `peak` by 34% and the blocks by 14%, and compression was a fifth of history's CPU time. |
| a key table, and subtrees of up to 32 leaves with their path (chosen) | The table costs 3 B per key. The index files of 0.1.0 stay as they are. |

Subtrees first had 64 leaves, whose hashing was 21% of a lookup. They now have 32 and are hashed in SIMD lanes. Neither step was
timed alone. A lookup on `retail` costs its thread 44 to 58 µs, and about a quarter of that is the kernel's reading of cached pages.

A record of version 1 is converted in memory and then read by the same code, so old history is as slow as before, but in parallel.

## The page cache instead of a cache of batches

Resubmissions have every age, so a cache of batches either misses or grows. History and its index are now written through the
page cache, with `sync_file_range` after each write so that no dirty pages accumulate. The variant below differs only in calling
`open_writer` for `open_caching_writer`.

| writes, on `retail` | resubmissions, p50 and p99 in ms | lookup cores | history cores | steal |
| --- | --- | --- | --- | --- |
| `O_DIRECT` | 2,615 and 4,346 | 3.8 | 1.1 | 3% |
| page cache (chosen) | 193 and 413 | 1.3 | 1.3 | 6% |

The first row is also roughly what a retry storm costs once its history has left the page cache. The price of the second is the
allocation of pages: 17% of history's samples on `peak` and 35% on `retail`. We guess that a virtual machine's first touch of a
page causes most of that.

## Threads

Searches are jobs on eight threads of their own, because a read from the device must not occupy a thread that matches orders.
A job locks the store only to get a file handle. The opposite is not true: a lookup waits while the stage syncs or flushes.

Every lookup used to wait for the certificate of the newest executed batch, which takes up to two intervals of 8 ms. Only
absence needs it, so an outcome is now first sought among the certified batches. The gain was not timed alone.

## The SDK

- Each reply carries a certificate of three signatures. Replies that arrive together are now verified as one batch.
- The window was 128 lookups. A fixed window of 1,024 was a mistake. The first `old-ids` profile preloaded all events at
  saturation, account by account, which makes leaves of up to 64 KiB. It took 1.7 s and received 110 KB per ID, probably because
  replies queued past the timeout and were fetched again. The window now follows the size of the replies, and the profile
  uses paced traffic. The preloaded variant was not run again.
- Sending every outcome lookup to two nodes at once doubles the cost of a retry storm. Concurrent lookups now hedge after 20 ms.

None of the three was timed alone.

## Appending

Execution hands over its Merkle tree and the leaf of each outcome, so history hashes no leaf and decodes only the first
fields of each. Log entries are indexes into the block's requests, and nothing is compressed. History's CPU time on `peak` fell
from 0.95 to 0.6 µs per event and node, so **the goal of half is missed**. Page allocation takes 17% of the rest, building
and sorting the index 12%, and copying 9%. Before the handover, decoding leaves took about 15% on `retail`.

## Results

| profile | `75ce7b0` | resubmissions now, p50, p99 and maximum in ms | all events, p50 | disk per event | steal |
| --- | --- | --- | --- | --- | --- |
| `retail` | p99 51 s | 75, 334, 535 | 47 | 322 B | 0.5% |
| `retail` | | 193, 413, 603 | 134 | 288 B | 6% |
| `crash` | waits of 22 s | 37, 597, 765 | 30 | 208 B | 18% |
| `listing` | waits of 7 to 12 s | 67; 1.1% of all events refused; longest wait 547 | 51 | 214 B | 15% |
| `old-ids --rate 600000 --seconds 31` | 33 s on another workload | 620, 1,173, 1,195 | 43 | 110 B | 13% |
| the same, overloaded | | 1,848, 2,698, 2,755 | 207 | 106 B | 38% |
| `peak` | | | 11 | 161 B | 12% |

The waits of tens of seconds are gone. **Neither the p99 of 50 ms nor the 1 s has been shown.** In these runs, other events
missed 50 ms too. The disk figures of the short runs include the growth of checkpoints and of the log.

Not tried: a Bloom filter for the newest index files, syncing on a job so that lookups never wait for it, and storing an account's key once per batch.
