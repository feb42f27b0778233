# Sealing off the commit path

**Problem.** [Sealing](sealing-cost.md) doubled the p99 of `retail`, and could make it collapse. The earlier explanation was that a few percent of CPU time, spread evenly, tip a saturated machine. That missed the ordering thread.

**Result.** The commit hop of sealed `retail` is a third shorter or more, but **sealed `retail` still takes twice as long as unsealed, and sealed `crash` still has refusals.** The target was 15%.

## The profile

One 32-vCPU guest with AVX-512, `retail` at full size, 6 s, before the changes. The sealed runs refused 17 and 22% **with 14 of the 32 vCPUs idle**. The unsealed run refused nothing, although it had 20% steal time, against 3 and 5%.

| CPU seconds in 4 s, four nodes | unsealed | sealed, with a fifth fewer events | largest additions |
| --- | --- | --- | --- |
| Ordering threads | 7.9 | **14.0** | hash lookups 2.8, page faults 0.7, copies 0.7, parsing seals 0.5 |
| Workers | 30.9 | 28.8 | about 3.6 for shares and decryption, of which BLAKE3 has 0.3 |
| Prefaulting | 0.8 | 4.8 | the backlog's memory |
| SDK and generator | 26.2 | 31.3 | mostly retries |

So one thread was the limit. By reading, two cycles fed it:

1. A request has a [link](chained-sealed-orders.md) if its account's previous one is in flight. A higher latency therefore made more links, and each cost about 25 hash probes.
2. A block was decrypted only after its parent was delivered, and each waited for a worker. The commits fell behind, the pool grew, and each merge searched the tombstones of more uncommitted ancestors.

## The changes

| change | what it replaces |
| --- | --- |
| A log copies a claim that another log has for the same request. | Each of the four logs looked the predecessor up among the pending requests and the tombstones. |
| Dijkstra's algorithm runs only on the requests that a link can raise. | It ran on every linked request, although nearly every predecessor is earlier. |
| Shares are computed during the vote's fsync. They still leave with the order vote. | They were computed during the order vote's fsync, which is shorter than a job's wait and work. |
| A block is decrypted once it has two peers' shares. | One block was decrypted at a time. |
| Shares and decryption work on prefetched chunks, and parse each seal once. | Each request was parsed three times for its shares, once on the ordering thread, and most of the time went to cache misses. |

Not built:

| option | assessment |
| --- | --- |
| Compute the partial keys in the frontend, while the request is in its cache | It has the fewest cache misses. But it adds 80 bytes to each pooled request, and work to threads that saturate too, also for refused requests. |
| Let several committed blocks wait for their verdicts | Checkpoints, catch-up and readiness all assume one incomplete block. Early decryption gives the overlap without that. |
| Merge in a job | The job would hold the tombstones, so each commit would copy a bucket of 700 kB. |
| Split one block's decryption over several jobs | In a burst no worker is idle. |

## Measured

One 32-vCPU guest without AVX-512, full size, 6 s, one seed, three alternating runs, under 1% mean steal time, no violation. Before is `2d38ffe4`, which already verifies each request twice, and after is `84461d96`.
The changes were not measured singly.

| `retail` | sealed, before | sealed, after | unsealed, six runs of both |
| --- | --- | --- | --- |
| p99, ms | 11% refused; 520; 366 | 485; 419; 342 | 191 to 291 |
| p50, ms | 903; 186; 159 | 152; 150; 148 | 72 to 95 |
| Vote hop, mean ms | 36; 15; 12 | 13; 11; 11 | 6 to 7 |
| Order vote hop | 41; 15; 12 | 11; 9; 9 | 5 to 6 |
| Commit hop | 105; 43; 34 | 26; 21; 21 | 4 to 5 |
| Node CPU, µs per event | 110; 90; 89 | 89; 90; 90 | 88 |
| Ordering threads, cores | 2.5; 2.6; 2.5 | 2.5; 2.5; 2.5 | 2.1 |

| sealed `crash` | before | after |
| --- | --- | --- |
| Refused, % | 1.1; 0; 1.9 | 1.5; 0.5; 1.0 |
| Commit hop, mean ms | 55; 55; 67 | 39; 42; 33 |
| Proposal hop | 91; 33; 106 | 88; 67; 87 |
| Ordering threads, cores | 2.8 | 2.8 |

**A wrong guess.** We expected the cheaper links and the prefetches to lower the CPU time, and they did not measurably, unless the earlier merge has used up their gain: it searches an uncommitted parent's tombstones more often.
Three runs without a collapse do not show that it is gone. On a guest with 9% steal time, before verification was fixed, sealed `retail` still refused 20%, and unsealed 13%.

## What stands in the way

- **The ordering thread.** It is 63% busy on sealed `retail`, against 53%, and 71% on `crash`, including the quiet seconds. Blocks grow with its load, and every hop with the blocks: even the two without any sealing work, until the segment and until the receipt, are twice as long.
- In a profile of sealed `crash` after the changes, that thread had 9.1 CPU seconds against 6.6 unsealed. No function explains over a tenth of the difference. The largest are the tombstones and the pending requests (0.7 together), page faults, copies and hashing (0.2 each), and TLS.
  Links double the bytes of a log, and that thread encrypts, hashes and merges them. Shorter links need a new format, and moving TLS or the merge off the thread needs a new design.
- **The commit hop** is still 16 ms longer than unsealed. It has the decryption job: its wait for a worker, which may be verifying a batch, its run, and the wait for the ordering thread. We did not measure their shares.

## Safety argument

**The merge's result is unchanged.** `tests/equivalence.rs` compares it with the plain statement, including false links and equal fingerprints.

- A claim is copied only if its predecessor is not among the bucket's missing ones. It is then pending, and the former code added the claim too. Or it is settled for good, and the copy is as inactive as the original, so no result or encoding has it.
- Call a due request *plain* if each predecessor is settled, or has a strictly smaller logged time and is plain or unlinked. By induction on that time, its fair time is its logged time: its two smallest timestamps are raised to at most that.
  The strict order excludes cycles. For the other requests, a plain predecessor counts with its logged time, like an unlinked one.

**Secrecy.** The rule for sending shares is unchanged: with this replica's durable order vote for that very block, or after its commit. Computing them earlier sends nothing.
A replica decrypts early only with two peers' shares, which any operator could do. The plaintext stays in the `PreparedBlock` until the block is committed, and nothing serves it from there.

**Agreement.** A verdict depends on the block's context, whose only part that a vote does not fix is the epoch of the QC. The early computation assumes the vote's epoch.
Shares are released only if the QC is known and has that epoch, and otherwise computed again. Decryption requires the release. So every verdict comes from the former rule with the former context.

**Liveness.** A vote in a view that follows a timeout starts no early merge, so a merge that outlasts the view timeout cannot fail two views in sequence.
The shares of a block without a QC are dropped at the next vote, so failed views evict no block that can commit.
A failed early decryption has a flag of its own. In the first version it shared that of the committed block's attempt, which also tries the peers' request keys.
A model-run review found that a false share and a lost one could then leave the block unopened for good. `request_keys_open_a_block_whose_early_decryption_has_failed` tests it.

**Rolling upgrades.** The shares have the same bytes. A test shifts the chunks' boundaries, because a wrong offset into the masks would cancel between nodes of one release.
