# The merge during a backlog

**Problem.** After a stall, the pending requests of the merge grow to the whole backlog, because a stalled log publishes a watermark of 0 and a block takes 16,384 entries of a log.
Each block then cost time in proportion to all of them: a copy for the preview, a pass for the horizon, a sort and Dijkstra's algorithm for the links, and a last pass. A voter repeated that for each uncommitted ancestor.
With 200,000 sealed requests a view took 0.5 to 1 s, above its timeout of 500 ms, so the backlog sustained itself for [13 to over 28 s](bugs/limits-sealed-venue-stays-down-after-a-stall.md).

The result could not change. Nodes of 0.4.0 share the group, and `next_deadline` and the links are in checkpoints, whose bytes must be equal.

| option | assessment |
| --- | --- |
| Skip the links while the horizon cannot advance | It keeps the copy and the passes, and does nothing once the horizon moves through a backlog that two logs hold. `next_deadline` needs the links in every block. |
| Ordered indexes by fair time, expiry and first timestamp, and a preview as an overlay | It has a bound for any input. But a request that outlives its first block would cost six tree operations at every load, and the overlay needs a second path for each query. |
| A second sequencer that runs ahead of the committed one | Every block is merged twice. |
| An index from each predecessor to its successors | A light account's next request is seconds later, so one block would change the whole backlog's range. |
| **Shared buckets by expiry time, each with a summary; links that lapse without being visited** | Chosen. Without a backlog, it is the former code on one or two buckets. |

Only the last was built. A bucket spans 17 ms, and a key names its bucket. A preview copies the pointers, and the buckets that the block changes. The block tree keeps each preview, so a vote, the shares and the commit use one merge.

## Why the result is unchanged

- **Sequenced requests.** A link only raises a time, so only a request whose logged time is due can be sequenced. A predecessor whose logged time is not due has a fair time above the limit too, and any value above it gives the same due times.
  So Dijkstra's algorithm runs on the due requests alone.
- **`next_deadline`.** The remaining request with the smallest fair time depends on no other remaining one. So the minimum is the same if every unsettled predecessor counts as ending at its expiry, which is a function of one request.
  That is at least its logged time, so a bucket whose smallest logged time is higher needs no visit.
- **The horizon's limit and the clock floor** are a minimum and a maximum over single requests. The summary has a lower bound of the first, and the second itself.
- **Links.** A claim is active while its predecessor is pending, or has never been pending and has not expired. That is exactly when the former code kept it. The encoding omits the others.

**A wrong guess.** The first design asked the tombstones whether a predecessor was settled. But a tombstone is half a digest, and a false link can name a key that shares that half with a real request. The former code keeps such a link,
so one operator could have made the releases diverge. Each bucket therefore lists its claimed predecessors that have not been pending yet.

**Voting.** No rule for a vote's safety changes. The check for a late block now uses the preview, and a replica withholds its vote if the block is more than 32 blocks above its root and the check applies.
That is limited to two views after a QC, like the check itself.

## Checks

`tests/equivalence.rs` has a plain statement of the merge, with sorted maps and a fixed-point iteration. It compares the order, the encoded state, the clock floor and the queries after each block, for direct merges, restarts and late previews,
with false links, equal fingerprints and watermarks of 0. The statement was first checked against the code of 0.4.0.

With 2,000,000 pending requests, a block of 1,000 allocated 616 MB. `tests/costs.rs` allows 3 MB.

## What remains

- A block costs a few steps per bucket, and a bucket that it changes costs its size. Requests whose expiries are unrelated to their arrival, or all equal, make a block visit more, up to the former cost.
- Each block looks up the predecessors that have never been pending, and visits the requests that only their links delay. Those are at most 250 ms of traffic.
- One block still sequences a stall's whole backlog. Any earlier horizon would execute requests that [expired during the stall](request-expiry.md#the-first-blocks-time).

## Under load

The question for one machine of 32 cores: with two cores per node, does a venue commit new orders within 2 s of a stall, does a paused node catch up, and does a hung disk leave memory flat?

All runs were sealed and single-signature, on an AMD EPYC guest with AVX-512. Each row is one run, and up to three venues shared the guest, on separate cores.

| fault | load, events/s | steal time | result |
| --- | --- | --- | --- |
| No quorum for 12 s | 50,000 | 1%; 27% | The first receipt came after 1.2 and 2.1 s. Most of the backlog had expired. |
| No quorum for 6 s | 50,000 | 0% | 3.8 s, with a profiler on one node |
| No quorum for 6 s | 85,000 | 20% | 4.8 s |
| One node pauses for 3 s | 63,000 | 1% | Within 3 s it was current, and refused 2%. |
| The same | 63,000 | 13% | It was 0.5 s behind after 4 s, and still refused most requests after 9 s. |
| One disk hangs (unsealed, batched) | 150,000 | 1% | The node grew from 352 to 879 MiB, and then no further. |

**A stall of 6 s still misses 2 s.** The backlog no longer sustains itself, but it holds 210,000 requests, which is 2 s of the capacity, and its steps do not overlap.
The returning nodes first fetch and log it, one block then merges it, and only then is it opened, verified and executed. In the profile of a node that had kept running, the merge's own functions had under a tenth of the CPU time.
The backlog is now bounded in time, and [its expired part is abandoned](expired-backlog.md).
