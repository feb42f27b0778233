Its threads are superseded by [the execution pipeline](execution-pipeline.md). The heap reserve came back later, and was then [removed](unpinned-threads.md).

# The cost of execution and the stalls around checkpoints

## Problem

Execution took 4.3 µs of CPU per event and replica at peak, and the goal was half of that. **The goal is
missed**: serial execution gained 4 to 10%, and using fewer threads gained about a fifth.

## Method

`measure_execution` replays the history of a real run and compares every header. Other work loaded the
machine throughout (load average 10 to 60), and one binary varied by a factor of 2 between runs. So the
versions of a comparison alternated on one core every 50 ms, on three cores. "Peak" is 700,000 events of
`peak` at 150,000/s in one group (240 per block). "Hot" is 1,500,000 events of `hot-shard` (2,000 per
block). Each is one recording, used for all comparisons.

## Serial execution

Each cell is the change in CPU time against the preceding version, on each core.

| Change | Peak | Hot | Decision |
| --- | --- | --- | --- |
| No `memcpy` call per varint, no clone of the event | −3%, 0%, 0% | +2%, 0%, −1% | kept; within noise |
| A B+ tree for an account's orders, prefetched by level | −6%, −4%, −6% | −2%, +1%, −1% | kept |
| State tree parents prefetched during hashing (7b51b09, 9e4d586) | −3%, +5%, 0% | 0%, −1%, −1% | reverted |
| A bitmap of unshared pages instead of reference counts (f469d6c) | +3%, −1%, 0% | −3%, +1%, −1% | reverted; it needs `unsafe` |
| One codegen unit for the engine (measured without LTO) | −3%, −4%, −2% | −3%, −3%, −3% | kept |

| ns per event | Peak | Hot |
| --- | --- | --- |
| before | 2,789, 2,275, 3,587 | 1,264, 1,516, 1,394 |
| all kept changes | 2,538, 2,148, 3,226 | 1,215, 1,419, 1,323 |

The wrong guess was that removing the largest symbol removes its time. `BTreeMap` navigation was 9 to 11%
of the profile and `memmove` 7 to 9%; most of both moved to the prefetch instructions, the new searches and
the serializers. A large gain probably needs fewer cache lines per event, or fewer state roots.

Verifying the approvals of 32 requests in one batch cut the replay of `hot-shard`'s funding and preload from
3.6, 3.1 and 4.5 s to 2.4, 2.1 and 2.0 s, of which the changes above explain about 5%. The engine still
repeats the frontend's verification, because a relayed request has passed no honest frontend.

## Threads

Blocks of 240 events took 2.5 µs of CPU per event serially. With 64 events per thread they took 3.6 and
4.1 µs, and 1.7 and 1.8 µs of wall time. In a cluster at 120,000 events/s, execution on four nodes used 2.8,
2.8 and 2.6 cores with 64 events per thread, and 2.0, 2.1 and 2.2 with 192 (chosen). The p50 was 11.5, 11.6
and 8.5 ms against 12.8, 10.7 and 10.6 ms. The p99 was 37, 24 and 563 ms against 639, 34 and 80 ms, so these
runs do not rule out a worse tail. The two sets of runs did not alternate.

## History

Every lookup read a batch, hashed all its leaves and decoded all its records, and the SDK's feed polls
caused such lookups continually. That was about half of history's CPU in `hot-shard`. Lookups now decode
only the leaves of their own feed, and 16 MiB of recent results are cached with their trees. Execution began
to answer polls past a feed's end at the same time, so the cache's own gain is not measured. Of the remaining
1.6 µs per event, LZ4 takes 0.5.

## Checkpoints

- A snapshot's shards are released one by one as they are encoded, which takes 0.4 s in all. An event costs
  4.5 µs instead of 2.6 while its shard is held. The gain in a cluster is not measured.
- A thread that kept 256 MiB of free heap mapped (d22c935) is reverted. It removed nearly all page faults of
  execution and the frontends, but they had only 7 to 185 in 5 s on four nodes. It cost 250 MiB per node and
  0.6 cores while the heaps grew, and the p99 was 225, 18 and 1,027 ms against 639, 34 and 80 ms.
- The stalls of several hundred milliseconds are unexplained. Most fell in the second of the checkpoint. A
  separate process once saw one `fdatasync` take 367 ms, so the shared disk is a suspect.
- In a test without qcx, four paced writers of 72 MiB left another writer's slowest `fdatasync` at 4 to 7 ms
  (3 to 6 ms when idle). **Deleting the four files stalled it for 25 to 32 ms**, five times in five, on ext4
  mounted with `discard`. Replicas that share a disk delete their old checkpoints at the same time. Not tried:
  overwriting the old file, which must wait until no transfer or backup reads it.
