# Write-ahead log: a ring of self-describing pages

## Problem

Every vote waits for an fsync, about 1,000 times a second with 50 to 500 KB each. The log must also tell
a torn tail from corruption: if it takes damage for its end, a replica forgets a vote without knowing.

## Options

| option | result |
| --- | --- |
| append and `fdatasync` | Measured below. Each sync also writes file system metadata. |
| recycled segment files with length-prefixed records | Not built. Proving that nothing valid follows a damaged length needs a scan for headers, which a client's bytes can imitate. It also needs a thread that prewrites files, and a record of which files must exist. |
| one file of pages that each name their group (chosen) | 44 bytes per page. No superblock and no thread. It starts empty and grows by at most 2 MiB of spare pages inside a group's own fsync. |

`measure_storage` alternates the two built options write by write. p50 / p99 in ms, two runs, on 32 vCPUs
with a load average of 27 to 42 from other jobs; the second run was under `perf`.

| group | ring | append | ring | append |
| --- | --- | --- | --- | --- |
| 1 KB | 0.45 / 8.0 | 0.73 / 8.8 | 2.9 / 10.1 | 3.6 / 9.6 |
| 50 KB | 0.65 / 8.0 | 1.25 / 9.0 | 3.9 / 9.7 | 3.9 / 9.9 |
| 500 KB | 4.0 / 11.1 | 5.3 / 13.3 | 4.0 / 11.2 | 4.1 / 12.3 |
| 256 MiB, slower of 2 writes | 315 | 1,290 | 401 | 1,700 |

The values near 4 ms do not depend on size or method, so they are probably scheduling delay. The
comparison has not been made on an idle machine.

## What recovery depends on

- The pages of a torn group are erased at start. Otherwise two torn attempts at one group number could
  combine into a complete group.
- Discarded pages are reused only after a group that declares them obsolete is durable.
- The header has its own checksum, so a page with a damaged payload still proves that its group began.
- Opening the log syncs it, because a killed process can leave a complete group that is not durable.

## Damage to the last group

Nothing in one write can show whether its own fsync completed, so a damaged last group looks like a torn one.
Release 0.3.0 synced an end marker after each group and before each vote. That second fsync was half of the log's time, four times per block.

| option | result |
| --- | --- |
| A synced marker before each vote | Detects any damage that spares the marker's page. It doubles the fsyncs. |
| No marker | One damaged page after a power loss erases a vote silently. |
| Two copies under one fsync | Survives one page, but doubles the bytes. Not built. |
| One XOR parity page per group, and a marker after 10 ms without a record (chosen) | Repairs one page in every group, for 4 KiB. Under load, the next group is the marker. |

**Safety.** A statement is sent only after all n + 1 pages of its group are durable. If one is damaged later, the other n give it.
Recovery drops only a last group that lacks two pages and has no successor or marker, so with one damaged page that group was never synced.
A torn group that lacks only one page is completed, which is safe: a replica may always have recorded more than it sent.
Opening the log writes each rebuilt page to a free slot and syncs it, before any statement, so the argument holds again after a repair.

Both designs need two damaged pages to lose a vote silently: before, the marker and one of the group; now, two of the group, and a crash within
10 ms of its write. One damaged page used to cost a rejoin, and now costs nothing.

The exhaustive test found a case that we had not planned for. A page of a torn write had an unreadable header during one start, and was
intact at the next. By then its group number had been used again, and parity would have combined the two writes. So every
slot with an unreadable header is now overwritten at start. Overwriting uses end markers, because zeros would erase the proof that the preceding group was synced.

A group of format 1 reads as a group without its parity page, so the same repair upgrades it.
In the simulator, fsyncs per event fell from at most 1.55 to 0.68 with steady single orders.
