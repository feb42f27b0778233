# Simulator design

## Problem

100,000 seeds are affordable only at about 0.3 CPU-seconds each. With real signatures on four
replicas and the clients, that pays for fewer than a hundred blocks, so each block has to meet a fault.

## Decisions

- **Real signatures.** A stub or a verification cache would need a switch in `qcx-protocol`, which
  Cargo's feature unification could carry into the product. Neither was built or measured.
- **Load in bursts around the start and end of each fault.** Idle time costs only heartbeats, so
  long partitions are nearly free, and idle shards get tested too. The first mix cost 0.07 s a seed
  (29 blocks) and failed 1 of 60 seeds. With more bursts and an optional steady load it cost 0.14 s
  (56 blocks) and failed 11 of 600, 8 of them on a bug that the first mix had not shown. One seed in
  a hundred has 5,000 operations, which brings the mean to about 0.2 s. The machine was busy.
- **Checks on effects, not only on results.** A vote sent before its fsync causes a fork only with
  a crash and an equivocating leader in the same view. Comparing each vote with the log catches it in
  the first view of every seed. The commit rule is checked in the same way.
- **Plain exhaustive searches instead of a model-checking library.** Sorting executions by view
  removes the interleavings, which leaves a short search over the real `SafetyState`. States grow
  about 19-fold per view: 14, 234, 4,529, 85,961, 1,592,052 (350 s).

## What did not work

- Twins does not catch a missing TC comparison or a timeout that hides its QC: unmodified nodes
  always use their highest QC. Only the model check catches those two.
- A replica that votes at once from an empty disk passed every test, because its peers showed it a
  forgotten vote and it rejoined anyway. The scripted test now restarts the peers first.
- Only about 2 checkpoints were installed per 100 seeds, since short chains are fetched as blocks.
  Withholding old blocks from one node in a quarter of the seeds raised that to 4.6.
- Copying the disk for every 32nd vote is quadratic in the length of a run. The simulated hour was
  stopped after 16 CPU-minutes, and the copy now has a size limit.
