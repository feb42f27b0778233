# The cost of a request from the socket to ordering

## Problem

With one signature per event, a node's two frontends used 5.3 µs per request. `perf` showed no single cause, but three kinds:

- Each request made three or more allocations, which the history thread freed. The free list then came from another core's cache.
- Each request made five lookups in hash tables that were not in the cache: login, account key, usage, deferral record and digest.
- Curve arithmetic appeared in the frontends, although verification was meant to be deferred. All four nodes repeat that work.

## Changes and their gains

Nanoseconds per request in one node's frontends, from 4 s of `perf` samples of `--profile single-signature --resting-orders 300000`,
grouped by symbol name. Each column is one run on 32 shared vCPUs with AVX-512, and the runs followed each other.
Steal time differed (7.9, 4.2 and 0.8%), which favours the later columns, and the last build also has unrelated changes.

| symbols | before | one allocation (`f7c211b`) | also sender records and batched digests (`a4ad69e`) |
| --- | --- | --- | --- |
| admission and deferral | 1,180 | 1,110 | 590 |
| parsing | 450 | 340 | 290 |
| allocator | 390 | 240 | 280 |
| digest | 320 | 290 | 190 |
| curve arithmetic | over 400 | over 110 | no symbol above 40 |
| kernel and TLS, with delivery | 1,750 | 1,880 | 2,130 |
| whole frontend, with delivery | 5,270 | 4,720 | 4,190 |

The nodes' total stayed at 64 µs per event in all three runs. The machine was nearly full, and the saved time went into
smaller batches: the p50 was 37, 27 and 18 ms. The path's own work is halved, but its system calls are not, and they are now the larger part.

**One allocation.** A `SignedRequest` holds its metadata, a table of its parts and its bytes. The frontend decodes each event only to
validate it, and the worker decodes it again into a reused buffer. The history thread, which frees requests, fell from 1,790 to 1,500 ns.
Workers rose from 8,000 to 8,500 ns. That includes the second decoding and the verification that left the frontends; the two were not separated.

**One record per sender.** It holds the rates, the signature history and the last login that was found to be authorized.
A poll first looks up all records and prefetches them. The table of unverified requests is keyed by 8 bytes of the digest and shrinks
every second, because the preload had left it at its largest size.

**Batched digests.** BLAKE3's SIMD function takes only whole blocks, so `hash_slices` groups inputs by block count and compresses each
last block singly. In a loop over 130 to 140 bytes, a digest took 198 ns in a batch of 4 and 140 ns in one of 16, against 290 ns.
A batch of 1 took 448 ns, so fewer than 4 inputs are hashed singly.

| not built | why |
| --- | --- |
| Decoded events inside the one allocation | It needs unsafe code, and moves five times the bytes between cores. |
| One allocation per read | It could save up to 150 ns. One request that waits would hold its whole batch, and all threads would share one reference count. |
| A queue instead of the table of unverified requests, emptied by consensus time | A request that only one node receives is ordered later than its arrival, so its invalid signature would go unnoticed. |

## Verification that returned to the frontends

| cause | change |
| --- | --- |
| An account's first request on each frontend was verified, so a restart or a listing verified 30,000 at once. | It is deferred. The login is already a valid signature, and one valid request was no obstacle to an attacker. |
| A busy account's limit was 128 plus half of the others' requests. At 50,000 requests/s, that is a few milliseconds. | The limit also grows with its valid requests, to 2,048. |
| A frontend deferred 16,384 requests, which is 130 ms of its share of the peak. | 262,144. |
| A late frontend reads requests that its node has already fetched and executed. They got no verdict, and counted for 10 s. | Ordering reports what it drops. Found by reading, and not timed. |

The higher limits let cheating accounts place more invalid signatures before they lose their deferral, once per restart. That cost was not measured.

## Refusals below capacity

`--profile capacity` had a p99 of 318 ms, and 0.13% of its events were refused. Shedding began at a backlog of 200,000 events, which is 200 ms
at that rate, without any test of persistence. The backlog limits are now twice as high, so that the queue delay decides first.
That cause was inferred and not traced, and the profile was not run again with this change alone.
The limit of 8,192 requests per poll was chosen for the cost of verifying them, so it now counts only those that are verified.

A shard that is the bottleneck used to shed the heaviest accounts of all shards, which does not help it. Each batch now reports how far each shard's
execution is behind, and a request is judged by the delay of its own shards. A stage test covers this; it was not timed on a cluster.

## Twice capacity

One run of `--profile overload --seconds 5` offered 2,000,000 events/s, after these changes and those to execution and delivery.
Its goodput was 1,383,000/s; [the former manual](scaling-of-0.1.0.md#twice-capacity) has the other figures. The generator lagged by 487 ms at the p99.
A refusal costs the frontend's parsing, digest and one record, against 16 µs per node for an admitted request with one event.
