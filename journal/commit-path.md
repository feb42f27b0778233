# The commit path

With plain two-chain HotStuff, a request waits half a view for a proposal and two views for the commit. The
second view carries a whole block, so it grows in a burst.

| option | result |
| --- | --- |
| Plain two-chain | Kept behind `order_votes = false`. It halves the fsyncs, which may suit a slow disk. |
| Order votes (chosen) | The commit came 1.1 ms earlier at 50,000 events/s, 1.6 ms at peak and 34 ms at a 30 ms round trip with loss. |
| Speculative execution | Not built. The engine cannot roll back, and a liar can force a rollback. |
| A commit after one round of votes, which four replicas permit | Not built. Its view change needs one known leader per view, and leader reputation does not guarantee that. |

Single Zen 3 runs, p50 / p99 in ms, without and with order votes: 7.2 / 9.4 and 6.1 / 9.6 at 50,000 events/s;
21.5 / 54 and 17.0 / 52 at peak. The alternating runs in [peak-latency.md](peak-latency.md#second-pass) show
about 1 ms at p50 and nothing at p99. The order vote's fsync delays the next vote's by up to 0.4 ms.

Order votes are unsigned, because the next QC still gives a transferable proof. The review found that one
still counted after its sender had lost its disk.

## Work around the two log writes

A trace showed that the third vote left late. Its replica first added it to the two that it held, and verified those. The third order vote likewise left after its replica had merged and committed the block.
Those are the two messages for which the other replicas wait.

An own vote now forms its QC in the next poll, and the ordering thread writes to its sockets directly after a sync. No rule changes: the same vote is counted, one step later.
Every block is also merged while its order vote is synced, as a sealed one already was.

By [the method of these changes](remaining-latency.md#method), on the Zen 3:

| change | gain |
| --- | --- |
| Votes leave first | 0.09 ms of a block's 6.0 on `peak`, in one traced pair, and none in another pair. We had expected 0.3: the fourth replica's vote usually hid the late one. |
| The merge during the sync | The commit hop of `retail` fell from 1.3 to 0.9 ms, in one pair. |
| Neither the logs' tip signatures nor the proposal's are verified (a bound; not kept) | 0.3 ms of the p50 and 0.7 µs per event on `peak`, and no change of the p99. Both would [change who is blamed](light-load-latency.md#considered-and-not-built), for half of that on the Xeon. |
| An idle group's empty block after 8 ms instead of 2 (not kept) | Not timed. With fewer views, the view timeout recovered too slowly from a period of long round trips, which a simulator test noticed. |
