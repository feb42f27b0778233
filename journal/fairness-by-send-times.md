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
[18 alternating pairs of runs](../docs/threat-model.md#on-real-processes) it had 56 overtakes against 334, and 4 runs with
an overtake against 10. Its median latency was higher in 12 of the pairs. The remaining overtakes were not traced.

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
