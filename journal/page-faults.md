# The heap reserve returns

## Problem

After [its removal](unpinned-threads.md), some `peak` runs had one stall of 40 to 120 ms, which we could not trace, and the p99 was
above that of 0.1.0. The stalls fell in the second of the first checkpoint.

A test that touched 4 GiB of new huge pages took 6.0 ms per page at the median, and 7.9 ms at p99. The host backs the guest's
memory only at its first touch, 4 KiB at a time. A checkpoint grew the heap by over 100 such pages, many of them on the workers.

Removing the reserve was a wrong decision. Its two pairs of runs had up to 18% steal time, which hid the effect.

## Options

Runs of 4 to 8 s of `peak` on one Zen 5 machine, all with less than 3% steal time, with and without other small changes.
An asterisk marks a run under `perf`.

| option | slowest event of each run, ms |
| --- | --- |
| No reserve | 19, 69*, 75, 78, 33, 90, 64 |
| jemalloc with huge pages, no purging and no reserve | 46, 126, 40 |
| A background thread maps the next free third of the resident size, at most 384 MiB (chosen) | 23, 23, 26, 18, 29, 23, 38*, 61* |

The thread allocates blocks only to learn their addresses, frees them at once, and maps them with `MADV_POPULATE_WRITE`.
The reserve of 0.1.0 held its blocks while it touched them, which sent the other threads to unmapped memory meanwhile.

It costs about 400 MiB per operator at peak, and one second of CPU each time the heap grows by that much. It did not help
`retail` while that profile saturated the machine: the p99 was 144 ms without it and 198 ms with it, in one run each.

We also expected jemalloc's thread caches to save the cache misses of mimalloc's free lists. The nodes used 59 to 61 µs per event,
against 57 to 58.

## A regression that is not fixed

`qcx-lab bench --case lookups --scale 10` grows each node's heap by over 1 GiB within seconds.

| build | longest wait of the other shard's probe, ms | MiB |
| --- | --- | --- |
| `8a37e89` | 172, 146 | 1,839, 1,822 |
| `73f2501` | 344, 227, 411 | 2,238, 2,192, 2,240 |
| `73f2501` without the reserve | 206 | 1,832 |

The limit is 250 ms. A guess is that a frontend copies all queued replies into new pages before it reads again, and that the
faster lookups queue more of them. Bounding that step was not tried.
