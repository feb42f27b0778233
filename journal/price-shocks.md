# What a price shock costs execution

## Problem

The goals were half the p99 of `crash` and `listing`, and 0.85 times the CPU time of `retail`. **Execution's part of each is missed.**
Its CPU time fell by 7% on `retail` and on `crash`, and not at all on `listing`. No gain in a p99 is shown.

A profile of 0.4.0 on `retail`, at full size with AVX-512 and 17% steal time, gave the four nodes' workers 37 µs per event. About half of that is execution, in which only
the prefetch pass (4.5 µs), the state trees (2.7) and `memmove` (1.6, shared with verification) stand out.

A shock of `crash` is not a matter of its events. Within 10 ms, it sweeps 14% of all bids and cancels the orders of 30% of the makers. In a replay, the long jobs of one shock took 150 to 270 ms per node,
and the hot shard matched its part in one job of 20 to 60 ms. So the four nodes need up to 35 ms of all 32 vCPUs for execution alone, before 140,000 makers' fills are sent and verified.

## Method

`measure_execution` replayed 470,000 events of a recorded run of 0.4.0 with 2,000,000 resting orders, in blocks of 2,000 (`retail`), 2,500 (`crash`) and 900 events (`listing`).
Every build reproduced the stored headers of the funding and the preload, and all gave the same last header. The recordings have the rules of 0.4.0, and come from an overloaded machine at 40,000 events/s.

The host's noise moved one binary from 2,028 to 4,658 ns per event, and two simultaneous runs on different cores ranked the builds either way. Only stopping all builds before
their timed part, and then running them in turn for 25 ms on one core, gave repeatable ratios. The first build lacks the example's new heap reserve, so its page faults favour the others slightly, and its longest job more.

## Changes in the engine

| change | why | its functions in the profile |
| --- | --- | --- |
| 1. A batch prefetches a whole table of page pointers, if that has at most 512 bytes per event | The prefetch pass itself missed the cache on these pointers, in a fifth of its time. Only tables of 16 pages were loaded. | With 2, `retail`: the pass 494 → 309 ns per event, but `flush` 517 → 611 |
| 2. One more round loads an account's list of pairs | Beyond five pairs of a shard, that list is on the heap. | |
| 3. `Lookahead` walks 16 segments of a book at once, and records their slots | A sweep, and the check of its number of fills, followed each queue one cache miss at a time. | Two shocks: about 37 → 17 ms |
| 4. A `cancel_all` frees the account's index at once | It searched the index for every order. | Two shocks: 21 → 17 ms, with 2 |
| 5. Many dirty leaves are sorted with a bitmap | | Two shocks: 7.3 → 1.2 ms |
| 6. The requests' digest is computed with the routes | The header read every request again, with cold caches. | The stage on `retail`: 0 to 19% less |
| 7. The prefetcher's lists are reused | Each window allocated 14. | About 1%, which is within the noise |

Each column is one comparison, in ns per event of the jobs.

| build | `retail` | | | `crash` | | | `listing` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 3,765 | 3,895 | 3,240 | 4,243 | 3,553 | 3,612 | 2,306 |
| 1 to 6, and the encoder below | 3,488 | 3,643 | 3,005 | 3,686 | 3,159 | 3,216 | 2,322 |
| 1 to 7 (chosen) | | | 3,012 | | | 3,346 | 2,351 |

On `crash`, the p99 of a block's longest job fell from 30, 22 and 24 ms to 16, 11 and 14, and the chosen build had 14. The longest job of all fell from 63, 40 and 45 ms to 43, 16 and 22, but **the chosen build had 49 in its one run**.
We did not find out why. On four nodes, 7% is about 1.3 µs per event, by our estimate.

### What lost

| attempt | result |
| --- | --- |
| A lookahead that only loads the next 4,096 orders | The walk still missed the cache, probably because the fills in between evict them. Hence the recorded slots. |
| Our own postcard encoder, which writes a varint without a loop | The first version was slower than postcard, because each call saved six registers. The second saved about 1% of execution, which does not pay for a second implementation of a signed format. [An earlier attempt](staggered-checkpoints.md#a-faster-encoder-that-was-not-faster) ended alike. |
| Together: sweeps that share the rounds of the other chains, 32 segments, and windows of 128 fills or removals | 2% slower on `retail`, and 4% on `crash`. We expected the rounds' latency to dominate. But most sweeps are short, and more of the loads were in vain. |
| The prefetcher's lists inline on the stack | The compiler copied all 25 KB for each window. |

## The order of jobs

A hot shard's steps are serial, and each queued behind all other shards' jobs, which in a shock take tens of milliseconds. A shard with over an eighth of a block's events now has `JobKind::Critical` jobs, which come first.

The first version had strict priorities. A model-run review found that this starves the other shards and all verification, once the hot shards' two jobs each occupy every worker, because the next one is always ready.
`JobQueue` therefore lets one job pass an urgent one, and 16 a verification. A test counts the shares.

These runs of `crash` alternated for 6 s on a 32-vCPU Zen 3 without AVX-512, with one build and a switch. Nothing was refused, and no answer was wrong.

| | p99 in ms | mean execution hop of the slowest 1% | steal % |
| --- | --- | --- | --- |
| One queue | 843, 1,011, 633 | 49, 135, 156 | 20, 5.9, 0.6 |
| Critical jobs first (chosen) | 564, 615, 723 | 105, 98, 80 | 3.9, 5.7, 4.5 |

**Only one run was quiet, so this shows no gain.** The order stays for the argument above, and for the minimum share of verification, which had none.

## The workers' priority

On a saturated machine, ordering and the frontends wait for a CPU behind the workers. These runs are of the same kind of machine, with two verifications per request, and without the changes above. Each cell has the p99 in ms, and the steal time.

| workers and lookups | `crash`, 5 s | `retail`, 3 s |
| --- | --- | --- |
| Slices of 0.4 ms, like ordering (kept) | 1,326 (28%), 587 (1.2%), 740 (3.5%) | 1,519 (20%), 621 (4.6%), 771 (6.6%) |
| Slices of 3 ms, so that ordering preempts them | 2% refused (42%), 482 (1.0%), 525 (2.3%) | 893 (9.6%), 366 (1.7%), 473 (2.1%) |
| 5 more niceness, also for history and checkpoints | 1,668 (32%), 644 (3.6%), 1,060 (6.4%) | 847 (0.6%), 441 (0.1%), 662 (2.5%) |

Niceness made the mean execution hop two to seven times as long, cost 3 to 11 µs per event in the workers, and raised the median in five of six pairs. The long slices won five pairs, but each with less steal time.
In a second series, against the chosen row of the previous table, they had 822 (4.9%) and 1% refused (19%). Neither is kept.

## What stands in the way

- **The slowest events of `crash` do not wait for the hot shard.** Without AVX-512, the slowest 1% spent 240 to 510 ms in the generator before their submission, and 80 to 105 ms in execution, which includes the wait for verdicts. A shock saturates the whole machine.
- **The profile is flat.** An event of `retail` touches about 75 cache lines in over 20 pages, by a count from the code, and issuing their prefetches takes a sixth of the time. Hashing takes an eighth, and the state root fixes its amount.
  A third of that is the partial last blocks of leaves, which BLAKE3's SIMD interface cannot take. Fewer state roots or padded leaves would change the results.
- **A fresh virtual machine adds page faults.** In its first run of `crash`, the workers spent 0.5 s in them during the shocks, despite [the heap reserve](page-faults.md). Later runs of other profiles had almost none. We did not examine why the reserve misses them.

The fixes between 0.4.0 and these changes add only checks of constant time to an order's path, by reading. We did not replay 0.4.0's engine against them.
