# What sealing costs

The limit was 15% against `qcx-lab bench --unsealed`. Node CPU per event is well within it. Latency is
within it for `peak`, and was not for `retail` and `crash` when it was measured. Bytes double.

## Whole cluster

One quiet 32-core Zen 3 machine without AVX-512, commit 27d2a658, 8 s, 500,000 resting orders, three
alternating runs of each. Ranges are over the runs; each cell is unsealed → sealed.

| | `peak` | `retail` at 125,000/s | `crash` |
|---|---|---|---|
| Node CPU, µs/event | 51.8–52.6 → 53.3–53.8 | 145–146 → 146–149 | 62.8–63.4 → 60.4–63.2 |
| p50, ms | 6.5–6.8 → 6.95–7.05 | 14.1–15.2 → 17.1–22.1 | |
| p99, ms | 12.7–13.2 → 12.7–14.2 | 38.8–51.7 → 50.6–58.4 | 612–683 → 810, 1,090, unbounded |
| Refused events | | | 0 → 0.16–1.06% |
| Client bytes sent/event | 144 → 268 | 574 → 1,161 | 218 → 440 |
| Disk bytes/event | 139 → 157 | 383 → 485 | 190 → 270 |
| Ordering thread, cores | 0.61 → 0.71 | 0.54 → 0.68 | 0.55 → 0.72 |

All of the added work was on the ordering thread, which saturated during the burst of `crash`: the mean
time until a proposal rose from 9–15 ms to 94–187 ms.

## Jobs for large blocks

Since that measurement, a block with at least `min_unsealing_job_requests` (256) requests has its shares
computed, and is decrypted, by worker jobs (`ordering/unsealing/prepared_block.rs`). The verdict rule stays
on the ordering thread. Smaller blocks stay inline, because a job costs two wake-ups on the commit path.
The threshold is an estimate: 256 requests are about 0.1 ms of hashing per step.

A replica also tries its shares before the request keys that peers served, and fetches nothing while its own
job runs. Before, late shares could cause up to three more decryptions of the block.

**The table predates both changes.** Repeat `retail` and `crash` on a quiet machine before quoting a gain.

## Per request

`examples/measure_sealing.rs` on a loaded Intel machine with AVX-512, minimum of 200 rounds, in ns. A request
with one event has 131 bytes signed and 276 sealed; one with eight has 264 and 500.

| Step | 1 event | 8 events | Before SIMD padding (1 / 8) |
|---|---|---|---|
| Parse and hash a signed request | 250 | 275 | |
| Parse and hash a sealed request | 296 | 416 | 303 / 784 |
| Compute the shares | 370 | 405 | 428 / 761 |
| Decide the verdict | 38 | | |
| Decrypt | 363 | 651 | 420 / 693 |
| Parse an opened request (catch-up, audit) | 800–880 | 1,300–1,380 | |

The scalar compression of each input's last block dominated, so the hashed inputs are padded to size classes
that run wholly in SIMD lanes. A client needs 11.0–11.1 µs to sign and seal one event, and 10.1–10.9 µs to
sign it.

## Messages and syncs

The simulator's `costs` test runs in both modes: sealing adds no message delay and no fsync. A replica that
fetches requests over a saturated link needs about 1.5 times the bandwidth: the test of a queue that exceeds
the links passes sealed at 150 kB/s and fails at 100 and 120 kB/s.

## Catch-up on slow links

When the quorum needs a replica that was partitioned for 1 s, the chain reply with its headers and verdict proof takes 1.2 s at 300 kB/s. The longest
wait of an order was up to 1.2 s more, and varied with the bandwidth without a trend. A trace showed why. A lagging replica did not fetch the few
segments that it had lost, although the consensus lane was idle. A compact proposal omits only a *prefix* of each log, so one gap made the leader send
the whole stalled log again, 69 kB, and the view often failed.

| longest wait, s: 4 seeds on links of 260 to 320 kB/s | range | runs of 24 over 2 s |
|---|---|---|
| before | 1.36–2.42 | 4 |
| **lost segments are fetched during the lag too** (chosen: one condition less) | 1.37–1.84 | 0 |
| also without the rule that drops a repair fetch of a proposal that is being completed | the same within 0.01 | 0 |

That rule (dbd12586) had treated a symptom of the gap, and is gone. The reply also repeats the requests that this replica holds, which
[an earlier attempt](bugs/k16-liveness-during-catch-up.md) found not worth omitting.

After a lag of 6 s, unsealed, six seeds waited 6.94 to 7.98 s before the change and 6.78 to 8.07 s with it, where the test allows 8 s. In the run of 8.07 s, the
replica broadcast its signatures of 340 caught-up headers, 84 kB, ahead of its next fetch.

| a broadcast omits | result |
|---|---|
| the headers that this replica has certified | A sixth fewer bytes, because it verifies only 128 certificates at a time. |
| all but the latest 64 | 6.84 to 7.54 s; only that run gained more than 0.1 s. But three replicas that execute a burst together then certify it 100 ms later, which a stage test refused. |
| **beyond 64, those whose certificates came with the catch-up** (chosen) | That run passes, and a burst is broadcast whole. |

Two rules corrected one stale value. A probe that spans a restart or a pause can be the first sample of the round trip, and the fetch of verdicts
waited for that time. One rule capped the wait at 1 s (d5407dce), and one discarded probes from before a restart (82bdc27a). The fetch now takes
the minimum with the sustained round trip, which needs slow samples in two windows. Reading the estimate afresh would not do: a replica with an empty pool takes no samples.

Not measured: verifying signatures in the background while a request is sealed (issue 40's alternative).

## Why it is off by default

The condition for sealing by default was a p99 and a CPU time within 15% of an unsealed venue's, on `peak`, `retail` and `crash`.
A first series seemed to meet it: the medians of three runs differed by 6% on `peak` and 12% on `retail`. That was noise, and the default was on for a while.
A second series on the idle 32-vCPU machine with AVX-512, at `8708a280`, alternated 5 s runs of `retail`:

| p99 in ms, by seed | 1 | 2 | 3 | 4 | 5 | node cores |
| --- | --- | --- | --- | --- | --- | --- |
| sealed | 87 | 170 | 142 | 128 | 102 | 16.0 to 19.1 |
| unsealed | | | 93 | 79 | 48 | 17.9 to 18.7 |
| `ecbc5e24`, before sealing | 42 | 68 | 55 | 78 | 42 | 14.6 to 18.0 |
| 0.3.0 | | | 92 | 70 | 61 | 18.5 to 19.1 |

The two suspects for the loss against `ecbc5e24` were innocent. Without the SDK's signing threads, seeds 1 and 2 gave 209 and 75 ms, and with verification batches of twice the size 268 and 109.
The CPU time is well within the limit. But `retail` uses 26 of the 32 vCPUs, a burst drains only through the remainder, and so a few percent of CPU time become 50 to 100% of p99.
The cost has no peak to remove: it is spread over hashing, shares, decryption and twice the bytes. [Larger verification batches under a backlog](verification-batches.md) then helped both modes, and left a ratio of 1.3 to 1.8.

[A later profile](sealing-off-the-commit-path.md) found the ordering thread to be the limit.

A user who has capacity to spare pays little, so the option is worth having. The gateway's and the conformance tests run sealed, and the command line's and Python's unsealed.
