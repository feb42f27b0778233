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
