The record format is superseded by [history-lookups.md](history-lookups.md). The index still holds.

# History: LZ4 records and a separate merge index

## Problem

A resubmission must find its original receipt at any age, by a 64-bit number that the client chose. The
budgets are 300 bytes of disk per event and about 0.3 µs of indexing, with memory that does not grow. A
replica with a gap must never answer "not executed".

## Options

| option | result |
| --- | --- |
| one index or Bloom filter per segment | Not built. The peak seals about 25,000 segments a day, and a search would touch each. |
| an embedded key-value store | Not built. Its threads and I/O are outside the simulator, and it cannot say which heights a damaged file covered. |
| sorted runs that each cover a range of heights (chosen) | A search knows which heights it has ruled out. Restart, corruption and a deleted file are one case: index the stored heights that no run covers. |

Hashes are uniform, so interpolation finds a page with nothing in memory. Bisection takes over after four
probes, because clients can choose numbers that skew the distribution.

## Measurements

All on 32 vCPUs with a load average of 27 to 62 from other jobs.

- A cluster run at one signature per event (2,000 accounts, 64 shards): 366 B per event encoded, 256 B after
  LZ4. The index adds 12 B per key, and an event has about two keys.
- Indexing, as wall time with merges and fsyncs, two runs: 204 and 258 ns per key at 10,000,000 keys; 277 and
  258 ns at 100,000,000. That is about 0.55 µs per event, so **the 0.3 µs budget is missed**. In a profile of
  the whole program, sorting took 22%, and the kernel's copying and zeroing of pages 26%.
- A search of all runs, partly from a cold cache: p50 1.4 and 1.6 ms at 10,000,000 keys (9 runs); 1.9 and
  3.9 ms at 100,000,000 (17 runs).
- The whole stage: 2.9, 3.0 and 4.0 µs of wall time per event. One group's history thread therefore limits it
  to roughly 300,000 single-event requests a second under such load.

Not tried: reusing the merge's read buffers, a radix sort, and storing log entries as indexes into the
block's requests instead of as digests. LZ4's window is 64 KiB, so the last should matter for blocks of more
than about 1,200 requests.

## A mistake

The first backfill decompressed up to 1 GiB before it checked any signature, so one peer's 4 MiB message
could have exhausted memory. A limit on the compression ratio would refuse honest batches, since clients
control their content. A batch above 16 MiB is now decoded only once two peers have declared such a size.
