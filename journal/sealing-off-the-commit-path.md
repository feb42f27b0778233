# Sealing off the commit path

**Problem.** [Sealing](sealing-cost.md) doubled the p99 of `retail`, and could make it collapse. The earlier explanation was that a few percent of CPU time, spread evenly, tip a saturated machine. That was wrong.

## The profile

One 32-vCPU guest with AVX-512, `retail` at full size, 6 s, before the changes. The sealed runs refused 17 and 22% **with 14 of the 32 vCPUs idle**. The unsealed run refused nothing, although it had 20% steal time, against 3 and 5%.

| CPU seconds in 4 s, four nodes | unsealed | sealed, with a fifth fewer events | largest additions |
| --- | --- | --- | --- |
| Ordering threads | 7.9 | **14.0** | hash lookups 2.8, page faults 0.7, copies 0.7, parsing seals 0.5 |
| Workers | 30.9 | 28.8 | about 3.6 for shares and decryption, of which BLAKE3 has 0.3 |
| Prefaulting | 0.8 | 4.8 | the backlog's memory |
| SDK and generator | 26.2 | 31.3 | mostly retries |

So one thread was the limit, and two cycles fed it:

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
