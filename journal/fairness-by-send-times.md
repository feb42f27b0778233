# Fairness by the clients' send times

The simulator shows no overtake at a gap of 2 ms, but its nodes never read a socket late. `qcx-lab overtakes`
on 8-core virtual machines did, in 100,000 pairs at 2,000 pairs/s: `honest` 0, `slow-leader` 0, `forge` 4,
`censor` 8, `reorder` 10 and `equivocate` 29. They came in a few clusters, each within 20 ms.

A stalled frontend gives A and B the same late timestamp. `reorder` then omits one prompt honest log and
withholds its own timestamp of A, so A's fair time is the late one. The invariant allows this.

## What was tried

Overtakes beyond 2 ms under `reorder`, in alternating runs. The last three rows are a prototype.

| Change | 100,000 pairs at 2,000/s | At 4,000/s | `bench` at 30,000 events/s for 10 s |
| --- | --- | --- | --- |
| None | 8, 17, 7, 20 | 83, 123, 122 | 995, 744 |
| Frontends at real-time priority | 1, 10, 24, 0 | | |
| The watermark waits for unread sockets | | 677, 858, 1,004 | |
| The same, with the kernel's receive time of each TLS record | 15, 35 | 78, 37, 81 | 17, 55 |
| The same, and the frontend holds the watermark before it consumes its events | 0, 0, 0 (none, on that machine: 0, 8, 0) | | |

- Holding the watermark alone is eight times worse, probably because it also holds the relay, which
  otherwise timestamps what the frontend has not read.
- In the fourth row, 7% of the late reads were below an already promised watermark: the thread had lost
  its core just after `epoll_wait`. The fifth row had none.
- TCP sometimes merges queued packets and keeps the last one's time, so a busy connection can still be late.

The product has the fifth row's design, but only for a read that is over 1 ms late. A prompt frontend then
holds no watermark back and reads with one system call. Each sleep costs one more. A record gets the time of
its last byte, or a client could reserve a position with a header. In
[18 alternating pairs of runs](byzantine-defences.md#on-real-processes) it had 56 overtakes against 334, and 4 runs with
an overtake against 10. Its median latency was higher in 12 of the pairs.

## Tracing the remaining overtakes

A temporary patch recorded each request's kernel time, read time, log time and committed timestamp on every node. We provoked stalls
with fewer cores and with busy loops. Times are in ms after A was sent. Every traced case had a late honest timestamp of A.

| Cause | Example | Change |
| --- | --- | --- |
| The relay logged A while the frontend held its own copy. | Received at 0.04, logged at 2.64. | A fetched request waits for the intake watermark. |
| The frontend was preempted between its read and its clock reading. | Read at 0.29, timestamp 3.40. | The clock is read first, and kernel times are converted with the closest of three pairs of readings. |
| TCP merged A with a later packet. | The first record of a late read had the time 2.46. | None. |
| A reached the node only when the node resumed reading, after ten or more unread records. We infer that the client's congestion window was full. | Written at 0.03, received at 3.51. | None. It was the most frequent cause under heavy contention. |

We had suspected log clock jumps driven by the liar. The clock offset was 0 in every trace.

The last two causes are in the kernel, so the merge must tolerate one late timestamp. It does if both prompt honest logs
are committed, and `reorder` omits one. Two ways to wait for it:

- The late replica withholds its watermark. Not built: two late replicas would wait for each other in every burst.
- The sequencer holds the horizon for one block, if the slowest log could still lower a fair time by over 1 ms (chosen). The
  next block has another leader.

Overtakes under `reorder`, of 100,000 pairs at a gap of 2 ms, in alternating runs. The three changes were measured together.

| Machine | Before | After |
| --- | --- | --- |
| 8 cores | 0, 1, 0 | 0, 0, 0 |
| 4 cores | 0, 1, 0 | 0, 0, 0 |
| 8 cores and three busy loops | 0, 10, 4 | 0, 0, 1 |

At peak without a fault, p99 was 28, 26 and 26 ms with the wait, and 262, 27 and 23 ms without it. The 262 was
the machine's first run and was not traced. p50 was 11.6, 10.2 and 10.8 ms against 12.2, 9.8 and 10.5.

Both clusters that we traced afterwards had **two** stalled honest nodes. In the table's, one had merged packets and the other's
log was 4.5 ms late. In [seven overtakes under `censor`](byzantine-defences.md#on-real-processes), two frontends had stalled for about 10 ms.
Only one honest log then shows the gap, and no merge rule can tell it from a liar's.

## The client's congestion control

The two kernel causes exclude each other on loopback. We wrote 200 bytes every 0.5 ms to a socket whose reader paused for 4 or 10 ms.
`TCP_WINDOW_CLAMP` with a large buffer, meant to keep acknowledgements flowing, raised the share of late timestamps from 0 and 11% to
52 and 71%. We infer that only acknowledged packets merge. So the sender needs a window that outlasts the pause, and BBR keeps its window small.

Overtakes in 40,000 pairs at a gap of 2 ms under `reorder`, on 4 cores with six busy loops, in alternating runs:

| Algorithm | Runs | Mean |
| --- | --- | --- |
| BBR on all sockets | 0, 17, 9, 196, 552, 192, 137, 229 | 167 |
| CUBIC on all sockets | 13, 24, 223, 0, 57, 3, 95, 0 | 52 |
| Reno on all sockets | 9, 0, 3, 166, 2, 28, 4, 218 | 54 |
| Second series: BBR | 713, 77, 125, 503, 29, 2, 196, 505, 76, 488 | 271 |
| Reno in the SDK (chosen), with the shorter view timeout | 250, 9, 41, 98, 50, 337, 19, 216, 2, 195 | 122 |

Reno needs no privilege, unlike CUBIC on a BBR host. It halves the overtakes and does not remove them. We did not measure it on a lossy link.
The [one overtake without busy loops](byzantine-defences.md#on-real-processes) was not traced.

## Chaos runs

A 30-minute run reported 169,169 overtakes. In 200 s of the same seed there were 29,576:

| When A was pending | Overtakes | Largest gap |
| --- | --- | --- |
| During the seven `crash-all` faults | 27,212 | 4.1 s |
| During the six 2-2 splits | 2 | 2 ms |
| At any other time | 2,362 | 11 ms; 126 ms just after a `crash-all` |

The driver counted an event as sent while no node was running. Exempting clients with fewer than three
connections left 2,301. Gaps of seconds remain for requests in flight when all four nodes crash, because
uncommitted timestamps are not durable. The short gaps are consistent with late reads. Neither violates the
invariant, and `qcx audit` found every batch of a further 60 s run in fair order on all four operators.
