The spare files are superseded: commit `7e671c6` removed them, because gradual truncation does as well.

# Removing files beside the write-ahead log

Every checkpoint and index merge removes files, at the same height on all four replicas. On ext4 mounted
with `discard`, the log's fsync waits until the freed blocks are discarded.

A probe overwrote and synced 64 KiB each millisecond while another thread worked on a 64 MiB file. Three
trials on each of three 8-vCPU virtual machines:

| concurrent work | slowest fsync in ms, median of 9 | range |
| --- | --- | --- |
| none | 1.1 | 0.4 to 5.6 |
| write a new file at 100 MiB/s | 2.8 | 0.6 to 5.6 |
| overwrite it at that rate | 2.4 | 0.6 to 6.3 |
| unlink it | 9.4 | 5.1 to 12.4 |
| truncate it by 1 MiB every 5 ms (chosen) | 1.6 | 0.6 to 5.2 |

On a loop device without `discard`, the unlink had no visible effect.

Release 0.1.0 also kept obsolete checkpoints and index runs as spare files, and overwrote them. The table shows no gain
from that: overwriting (2.4 ms) is within the noise of writing a new file (2.8 ms), and gradual truncation costs less than both.
Commit `7e671c6` removed the spare files, and `ef5de01` holds their code. The removal rests on this probe; it was not timed
again in a cluster. Gradual truncation now frees every file.

A peer's download or a backup may still read a removed file. Readers therefore hold a shared `flock`, and
the last one frees such a file at once when it closes it.
