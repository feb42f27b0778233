# Execution as a pipeline per shard

## Problem

Execution forked and joined once per block, so the slowest shard set the pace of all, and the stage's own thread
could not sign a header while it matched. A signature's verdict was an atomic inside the request, which four stages
wrote and the simulator could not interleave. There were three ways to run work in parallel.

## Jobs

A stage now returns a job as an effect, and gets the result back as an input. One pool per node runs the jobs and
the two stages themselves, for all groups. The simulator finishes jobs in a random order. Work that no receipt waits
for (loading a checkpoint, the audit) uses rayon. The per-stage worker threads are in `7dc83d3`.

The pool is our own, about 300 lines. A thread continues with the first task that it produced and wakes others only
for the rest, and no thread spins. We did not measure rayon or tokio in its place.

The replay had its own path, which skipped leaf hashes and all but the last state root. It is removed, because a
lagging shard needs every root.

## A slow shard

| Option | Result |
| --- | --- |
| Many groups by default | A request covers one group, so it costs more signatures, and a shard would still delay its group. |
| Stop a shard's batch at a work budget, and queue the rest | Not built. One sweep is one event, so the engine would have to become resumable, and results would depend on the budget. |
| Execute at once, but publish in a later header, chosen by metered work | Implemented. The engine's results are unchanged. |

Two things were missing from the first plan:

- Quiet shards share a job with the slow one, and no cheap test predicts a sweep. A job's engines now sit behind a
  lock, and a second thread takes the others after 1 ms of metered work.
- We wanted to skip a checkpoint while a shard lags. Checkpoint times are predictable, so one account could then
  have suppressed all of them. A checkpoint now holds the unpublished results.

The simulator's batches are too small to lag. Stage tests and `qcx-lab bench` cover that path.

## Job size, affinity and checkpoints

Single 6 s runs of `peak` with one seed, on one Zen 5 machine. Cores are those of the four nodes' workers, which
include about 1.1 for signature verification.

| variant | worker cores | p50 / p99 ms | steal | decision |
| --- | --- | --- | --- | --- |
| Jobs of 96 events, on any thread | 4.1 | 12.9 / 31 | 11% | |
| Each shard stays on one of 4 threads (`0a5bec5`) | 4.4 | 5.1 / 17 | 0.9% | reverted |
| The same with 3 threads | 4.1 | 5.3 / 13 | 1.2% | reverted |
| Jobs of 200 events, on any thread | 3.7 | 5.1 / 19 | 0.7% | 192 is the default |
| Jobs of 96 events, no checkpoints | 3.8 | 4.6 / 12 | 0.6% | |

We expected a home thread to keep a shard in its core's cache. For the second time, it gained nothing.

Checkpoints cost about 0.4 cores of page copies in the workers, and 0.3 of their own. We considered a shadow copy
that a change log updates, but at peak that log is nearly as large as the copied pages. A large state now skips every
second checkpoint instead, and is written twice as fast, which keeps the longest replay about as long.

## Smaller changes

Single 6 to 8 s runs on the same machine, at a steal of 2 to 8%. CPU is that of the four nodes.

| change | before | after | decision |
| --- | --- | --- | --- |
| Two frontends per 8 cores instead of three: `peak` twice, 4,096 clients, `hot-shard`; µs per event | 53.9, 53.9, 56.4, 27.6 | 49.7, 52.0, 53.6, 26.4 | the default |
| One frontend, on `peak` | 53.9 µs, p99 24 ms | 44.6 µs, p99 33 ms | rejected for its p99 |
| Up to 640 signatures per verification job, on `retail` | 80 µs | 74 µs | kept |
| Prefetch the next fills of a sweep; makers' p50 on `crash` | 215 ms | 128 ms | kept; other changes share the gain |
| Prefetch each engine and its state tree paths before a job; worker cores | 5.0 | 4.9 | dropped |
| `prefetchw` instead of a read prefetch | 53.9 µs | 53.9 µs | dropped |

## An unexplained rise in p99

On a quiet host, `peak --fault equivocate` with two seeds had a p99 of 9.4 to 12.0 ms with 0.1.0, at 50 to 51 µs per event. The new
version had 13.3 to 15.9 ms, at 38 to 40 µs. Three frontends (15.8), jobs of 64 events (15.1, 15.9) and a pacing interval of 1 ms
(14.3, 16.3) did not remove the difference. One quiet run without checkpoints had 12.1 ms, so the faster checkpoint is the next suspect.

## The stage as built

1. The replica verifies the signatures that [have no verdict yet](../docs/threat-model.md#deferred-verification).
   Each shard's engine executes its parts of the validly signed requests in block order, and handles its due deadlines.
2. The leaves of all shards, in shard order, form the tree under `outcomes_root`. The shards' state
   roots, in shard order, are the leaf hashes of the tree under `state_root`.
3. The replica signs the header, and the frontends send each connection its leaves with that signature.
   Clients collect three signatures themselves, so they wait for none of the following steps.
4. At most every 8 ms, or 96 ms on a node with 60 groups or more, the replica broadcasts its new signatures and verifies its peers' in one batch.
5. A batch with three signatures goes to history, in height order, followed by its snapshot at a
   checkpoint height.

| situation | behaviour |
| --- | --- |
| A signature is missing for 100 ms. | The replica requests it every 100 ms. Peers answer from memory or history, at most once per 10 ms. |
| A peer sends an invalid signature. | Its headers are ignored for 1 s, and `invalid_signature_counts` names it. |
| Restart | Blocks that local history holds are executed again without verifying, signing or sending anything. The last header must then equal the stored one. |
| Catch-up | Peers send the certificates with the blocks, so the replica verifies client signatures only in a block that has an invalid one. It sends clients no results and refuses reads as `Unavailable`. |
| Two other operators signed a different header. | The replica sets `has_diverged` and stops the node. Neither the batch nor its snapshot is stored. Keep the data directory for analysis, check the hardware and the version, and restart with an empty data directory. |

A read is answered from the first state that reaches its `min_height` and `min_time`, so replicas answer
at the same height. A waiting `min_time` makes an idle group commit an empty block. Answers are signed 32
at a time between blocks. While 128 KiB of answers await signing, further reads see a later state.
Connections get equal shares of that work, so a small read does not wait for the large reads of others.
The waiting reads of a closed connection are dropped.

Shards share no state, so each one advances through the blocks by itself. The stage hands the shards that
have work to the node's worker threads as jobs, and assembles a header when its results are complete. A busy
shard gets a job of its own, and several quiet shards share one. A shard can be many blocks ahead of the
latest header, except while a read waits for it. The results are identical for any number of threads.

A shard that has several blocks queued, or 512 events in one, uses two threads. One job matches up to 32,768 events of consecutive blocks.
Other jobs encode and hash each block's results, which needs the shard's state tree but not its engine.
Workers take [a hot shard's jobs](price-shocks.md#the-order-of-jobs) first, then the other execution jobs, and then signature verifications.

| setting | default | meaning |
| --- | --- | --- |
| `threads.worker_count` | `threads.core_count`, at least 2 | Threads that verify signatures and execute blocks, for all groups of the node. |
| `replica.execution.min_events_per_thread` | 96 | A block is divided into jobs of at least this many events. |
