# The cost of a long history

**Problem.** `/ready`, a backup and an audit each took time in proportion to what is stored. A year at peak has about a million segments.

| step | before | now |
| --- | --- | --- |
| `/ready`, local files | It waited for a read of every segment. | It waits for the segments that have changed since the node last had no gap. |
| `/ready`, archive | It waited for a listing, at 1,000 names per request. | From 512 files on, nine requests show that it is the right archive. The listing follows in the background. |
| audit and export | They listed the archive. | They check the same sample, and read the node's own listings as needed. |
| repeated backup | It read every file and every copy. | It reads the changed files, and 1 GiB of the others in rotation. It still lists the location. |

**Changed files are found by their inode's change time.** A copy, a restore or an editor sets it, and no program can set it back. The marker's time is in its name, because a
copied marker would otherwise look newer than the files that were copied before it. Saving the scrub's position was the alternative, but it cannot notice a file that changed while the node was stopped.

**What this gives up.** A restart no longer finds damage that the device caused silently, or a few files that a large archive has lost, before `/ready` succeeds. The background passes find them, as they do in a node that never restarts.
The [early vote](voting-from-a-checkpoint.md) relies on the same readiness, so its "three complete copies" are as certain as those of running nodes, and no more.

## Measurements

`qcx-lab procedure long-history --archive s3://… --groups 1 --rate 1000`: release nodes, SeaweedFS 4.18 behind a round trip of 20 ms, index files of one page and segments of 64 KiB.
It is one run on 32 vCPUs with a load average above 100, which explains the young venue's order latency.

| | young | about 2,600 index files |
| --- | --- | --- |
| start until ready, median of four | 389 ms | 488 ms |
| memory | 155 MiB | 175 MiB |
| lookup of a used ID, p50 and maximum of 40 | 9 and 26 ms | 40 and 84 ms |
| order latency, p50 and p99 | 8.8 and 34 ms | 2.3 and 5.9 ms |
| repeated backup | 39 ms | 99 ms |
| audit from a checkpoint | 123 ms | 211 ms |

Lookups meet their limit of 500 ms. The restart is 25% slower, against a target of 20%. A later run, with the dev build and at least 1,100 files, missed it by more: 648 against 288 ms, and 296 against 156 MiB, with lookups up to 94 ms.
**A year's 40,000 files were not reached:** runs with 5,000, 8,000 and 12,000 did not finish. Each small file costs several
fsyncs and four requests, and on the overloaded machine the nodes and the server fell behind. Only [the test of the index alone](index-partitions.md) has that many. An unused ID needs no search, because [the state answers it](retention.md#what-an-old-id-gets).

Two more runs used release builds of a sealed venue, with `--threads 1 --clients 4` and a load average of 160 to 180. The first took 5 minutes. Both certified every event, and found no violation.

| | young | 3,000 index files | young | 1,500 index files |
| --- | --- | --- | --- | --- |
| start until ready | 522 ms | 964 ms | 510 ms | 808 ms |
| memory after the lookups | 158 MiB | 309 MiB | 178 MiB | 346 MiB |
| lookup, p50 and maximum | 24 and 45 ms | 104 and 197 ms | 14 and 25 ms | 61 and 152 ms |
| order latency, p50 and p99 | 28 and 104 ms | 37 and 89 ms | 12 and 24 ms | 15 and 37 ms |
| repeated backup | 136 ms | 167 ms | 210 ms | 200 ms |
| audit from a checkpoint | 215 ms | 583 ms | 267 ms | 374 ms |

Lookups meet their limit, and **restart and memory miss the 20%**. Order latency is within the noise of that machine.

**The memory is mostly [the heap reserve](page-faults.md), which begins at 192 MiB.** In samples of the second run, the old node had 170 MiB just after its start, against 158 for the young one. It reached 194 MiB and then 308 within a second.
The same step, from 193 to 291 MiB, occurred in the first seconds of small files. The procedure now also prints the memory before the lookups.

The restart waited for the archive's sample, whose up to nine requests were sequential. They now run in parallel; that gain was not measured, and the rest of the difference was not examined.

## Write volume

The targets were: no stored block for a read, under 100 MB an hour at 100 events/s, and device writes within three times the history. **All three are missed.**

| load, one run of 30 s with its funding | stored per hour | device writes per event |
| --- | --- | --- |
| an idle gateway, 20 s | 0 (60 MB in 0.3.0) | |
| 100 events/s in one group, a sync after 50 ms | 514 MB | 17 KB |
| the same, with postponed syncs | 440 MB | 17 KB |
| 1,000 events/s in two groups, with checkpoints | 2.2 GB | 6.7 KB |
| `peak` at 100,000 events/s, 15 s, with checkpoints | 79 GB | 429 B, or 3.1 times the 137 B of history and index |

Each sync pads a page, so the history stage now postpones it for up to 500 ms while small batches keep arriving. That saved 14%. The rest is blocks: about one per event, of 1 KB each, mostly certificates.
100 MB an hour are 278 bytes per event, which needs several events per block, and so latency, or a record format that omits the certificates which a later header implies.
The device writes are the log's pages for each vote, with their parity. A read needs a state that is newer than its request, so it still causes a block in an idle group; only health probes do not.
