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

Damage confined to the last group is still taken for a torn write. Excluding that needs a second fsync per vote.
