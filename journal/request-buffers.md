# Requests in shared buffers, and tables with cursors

## Problem

A request was one allocation of about 250 bytes. A frontend wrote it, and ordering, the log, a verifier, execution and history read it. Three of
them changed its reference count, and history returned it to the frontend's free list. Each such access is a cache miss, and an atomic operation
does not overlap with the next one. Ordering also hashed each key about 24 times: a prefetch and a lookup in the pool, the merge or the
tombstones, for the admission, for each of four logs, and for the commit.

Shares of the nodes' samples on a saturated `retail`, with 1.9 events per signature:

| cause | share |
| --- | --- |
| Tables keyed by a digest, key or account, with their prefetches | about 5.5% |
| Parsing, allocating, copying and freeing requests, where the symbol shows it | about 1.5% |
| Signatures | 25% |

So this work is bounded by less than a tenth of the nodes' time. We had expected a quarter.

## Buffers

A `SignedRequest` is now a reference to an immutable buffer and the index of a descriptor in it. A frontend fills one buffer of up to 16 KiB with
the requests that it reads together. The descriptors follow the bytes, at 96 bytes each, so a stage that needs no payload reads dense, ascending memory.
The reference count is shared, and a thread changes it for a whole run of requests while it owns the cache line. `zerocopy` checks the layout, so there is no unsafe code.

[The earlier objection](request-intake.md) was that one request can retain a whole buffer. A sender could exploit that with refused or repeated
requests, which no limit counts. So `compact_requests` copies each run that fills less than half of its buffer. The frontend calls it for each group's
admitted requests, and ordering for those that it pools, holds or supplies to a committed block. The remaining requests of a buffer
are sequenced within about a round of each other, and the limits count each of them until then.

| option | result |
| --- | --- |
| Decoded events in the buffer | Not built. They are five times larger, and a sealed payload could not be decoded at intake. A later field per request goes into its descriptor, and decrypted payloads into a buffer of their own. |
| Verdicts as atomic flags in the descriptor | Not built. The simulator's replicas share requests, and a fetched copy and the client's own would have separate flags. |
| Attestations as positions in the attester's log | Not built. A block can sequence a request before that log's entry commits. |
| One table for the pool and the merge | Not built. The merge is replicated state that checkpoints copy, and the pool is local. |
| Writing a buffer's bytes to the log as one slice | Not built. It changes two formats to save one `memcpy` call per request. |

## Cursors

The requests of one socket read stay adjacent in every log, in the fair order, in attestations and in verdicts. `ArrivalMap` stores its entries in insertion
order, so a lookup with a `Cursor` first compares the entry after the previous match. A wrong guess costs one comparison, so no sender gains from it.
An insertion now hashes and probes once instead of twice, and the merge reads the tombstones only for keys that no earlier log holds.

We first removed the prefetches of these tables. Under overload, when a table has 100,000 entries, the deferral's and the pool's insertions then took 1.0% of
the samples instead of 0.5%. They are back for insertions, and skipped while a table's buckets are below 64 KiB.

## Results

`qcx-lab bench --profile retail --rate 150000 --resting-orders 1000000 --seconds 6` on a quiet 32-vCPU Zen 3 without AVX-512, three alternating runs. Both builds saturated it.
The later one also has [the verification changes](verification-batches.md) and [the resubmission cache](resubmissions.md#the-reapplied-cache), and the same rounds.

| µs per event, four nodes | before | after |
| --- | --- | --- |
| workers | 98.3 to 102.6 | 81.5 to 86.8 |
| frontends | 21.0 to 21.9 | 23.0 to 23.8 |
| ordering | 13.1 to 13.3 | 13.7 to 13.9 |
| history | 4.2 to 4.4 | 4.2 to 4.3 |
| lookups | 3.8 to 3.9 | 3.0 to 3.1 |
| all threads | 146 to 153 | 132 to 136 |
| blocks/s | 180 to 225 | 285 to 305 |
| p50 in ms | 40 to 57 | 25 to 33 |
| p99 in ms | 92 to 148 | 80 to 103 |

**This does not show a gain of the buffers and cursors by themselves.** The frontends and ordering did not get cheaper per event, but they handled 45% more blocks. With longer rounds and
220 to 240 blocks/s, ordering took 12.0 to 12.1 µs, and the frontends 21.9 to 22.6. So ordering gained about 1 µs, and the frontends nothing.

The frontends' time is mostly socket calls: 64 clients each send a packet per millisecond to each node, whatever the rate. A late read took two calls per TLS record. It now takes one, and one peek for all of
them, which was not timed alone. A single call would need a timestamp for each record, and the kernel gives only the last one's. The first byte's time is no substitute, because a sender could choose the content later.

## What remains

The frontends took 3.9 to 4.3 cores at both 110,000 and 150,000 events/s, so their cost is per packet: about 12 µs for each of 330,000 reads and writes per second on that machine.
That is now the second largest cost, after signatures. Two ways to lower it are not built:

- A node could read once per round. Its timestamps would then be up to a round late instead of 1 ms, unless it still makes a call per record.
- An SDK with a high request rate could send once per round instead of once per millisecond, which widens the fairness window in the same way.
