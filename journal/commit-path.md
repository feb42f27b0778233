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
