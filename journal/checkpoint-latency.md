# The latency that checkpoints add

Superseded by [staggered checkpoints](staggered-checkpoints.md). Not in the product: this entry describes commit `62981b7`, which was reverted. [The refused changes](refused-changes.md) says what was reapplied.

## Problem

`listing` had a p99 of 105 to 131 ms, and [60 ms without checkpoints](ordering-under-load.md). All four replicas took a snapshot at
the same height. Each encoded its shards in file order into new memory, and execution copied a shard's pages until the encoder reached it.

## Options

Commit `aad21bb` holds the new designs behind environment variables. Each figure is one run of 6 s on a 32-vCPU virtual machine, with the steal
percentage in parentheses. No run refused an event or gave a wrong answer. A third run of the old encoder on `listing` was cut off by the
timeout of its batch of runs.

| design | `listing` p99, ms | `retail` | `peak` | MiB on `listing` |
| --- | --- | --- | --- | --- |
| Encode all shards at once, in file order (before) | 54.5 (8.2), 33.0 (1.7) | | | 1,407, 1,404 |
| Encode all at once, busiest first | 55.0 (3.9) | 43.0 (1.7) | 9.2 (0.6) | 1,406 |
| Streaming: encode hot shards at once, and the others into a reused buffer as they are written (chosen) | 35.4 (4.9), 73.3 (10.7), 21.3 (0.5) | 41.3 (0.4) | 12.5 (4.8) | 1,354, 1,370, 1,344 |
| Staggering: busiest first, with the replicas 750 ms apart | 24.7 (1.4) | 35.0 (0.3) | | 1,394 |
| No checkpoints, as a bound | 31.6 (5.8) | | | 1,278 |
| No checkpoints, and a job with 2,000 leaves or more hashes them on a second thread | 26.6 (1.5) | | | 1,250 |

## Decision

Streaming saves 35 to 60 MiB on each profile. The prefault thread took 0.8 to 1.2 µs per event on `listing` instead of 1.4, and 1.5
instead of 1.8 on `retail`. The file format is unchanged. **Its gain in latency is not established**, because steal time moved the p99 more than
any design did. Its only `peak` run was slower and took 41.1 µs per event against 37.4, at eight times the steal time. Threads that it does not
affect, including the generator's, rose by the same tenth.

Its cost is that a shard with at most twice the mean event count shares its pages until the paced writer reaches it. The workers took 31.6 µs per
event on `retail` against 31.1. A slow disk prolongs that sharing, which was not measured.

Staggering had the lowest p99 on `retail`. The prototype never gives two replicas a common height, so no peer could download a checkpoint.
It needs a request for a common height, which was not built.

We expected the order of encoding alone to help, and saw no gain. Hashing on a second thread showed no gain that the lower steal time
does not explain. Hashing block h while the shard matches block h + 1 was not built.
