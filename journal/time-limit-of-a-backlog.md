# A time limit on the backlog

## Problem

[The controller](overload-controller.md) bounded an order's wait only while blocks were frequent and a few senders caused the overload. Otherwise the limits in events and [bytes](limits-in-bytes.md) applied,
and their 400,000 to 700,000 events are 2 s at 300,000 events/s and 14 s at 50,000. Model-run tests had found two of the three cases, and the closed-loop model of `frontend/overload/tests.rs` showed the third.

| case | cause |
| --- | --- |
| A stall | No batch meant no known drain rate, so nothing was shed. The end of the stall then reset the controller, just as the clients sent their queues. |
| An overload with slow blocks | A batch counted 60 ms at most. At 5 blocks/s, the first 0.8 s lasted 2.7 s. |
| An overload by 30,000 equal senders | The threshold starts at a 500th of the drain rate or above, and needed 2.6 s to fall to their share. |

## Design

- A batch counts its whole interval if the backlog has grown, and both it and its predecessor had events. A slower network fails that test: its batches are empty at first, and then its backlog is constant.
- A backlog is *stalled* once it has neither had a batch nor shrunk for 1 s. While it is stalled, for 3 s afterwards, and while a queue has stood for 0.8 s, it has a limit:
  the events of 910 ms and five round trips at the *peak* drain rate, and at least 20,000. The threshold falls from there as it does for the memory, and everything is refused at twice the limit.
- The peak decays with a time constant of 5 s, and a stall counts as 1 s. It is a lower bound of the capacity, and about equal on all replicas, which must refuse the same requests.
- Without a stall, the limit starts no lower than the backlog at the end of the 0.8 s. So it refuses nobody if the heavy senders' refusals have stopped the growth.
- A replica that is over 1 s behind its peers applies no time limit, because it would have to fetch each request that it refuses.

A burst is not affected: the limit starts above the 720 ms from which a standing queue was already shed.

## The model

The longest queue in seconds at twice the capacity, with the lowest threshold in events/s in parentheses. A light sender needs 5.

| capacity, senders, time per block | before | elapsed time only | time limit only | both |
| --- | --- | --- | --- | --- |
| 50,000, 300, 20 ms | 0.9 (85) | 0.9 (85) | 0.9 (85) | 0.9 (85) |
| 50,000, 300, 200 ms | 2.8 (4) | 0.9 (107) | 2.8 (0) | 0.9 (107) |
| 50,000, 30,000, 20 ms | 3.2 | 3.2 | 1.5 | 1.5 |
| 50,000, 30,000, 300 ms | 6.5 | 3.5 | 4.2 | 1.8 |
| 300,000, 300, 200 ms | 1.7 (145) | 0.9 (640) | 1.7 (28) | 0.9 (640) |
| 300,000, 30,000, 20 ms | 2.1 | 2.1 | 1.5 | 1.5 |

The same after a stall at 80% of the capacity, when the senders then offer ten times their rate:

| capacity, senders | before, stalls of 1.5 and 30 s | after |
| --- | --- | --- |
| 50,000, 16 | 6.9, 11.8 | 1.0, 1.2 |
| 50,000, 30,000 | 13.3, 14.0 | 1.7, 1.7 |
| 300,000, 16 | 1.6, 2.0 | 1.0, 1.1 |
| 300,000, 30,000 | 2.1, 2.3 | 1.6, 1.6 |

## Options

| option | result |
| --- | --- |
| Count the elapsed time of every batch | Rejected by analysis. A step of the network's delay is then an overload until its round trip is measured, which an existing test forbids. |
| Let the floor fall with the delay | Rejected by analysis. In a brief slowdown the current drain rate overstates the delay, and light senders would be refused. The peak rate does not. |
| Limit a stall's backlog to its size after 1 s | Rejected by analysis. A paused node has not seen that second, so the replicas' limits would differ, and the group orders the union of what they admit. |
| Start the limit at 910 ms also without a stall | Built. At three times the capacity, 16 senders lowered the threshold to 0 instead of 27, for the same wait of 1.7 s. The chosen rule costs 0.6 s there with 30,000 senders. |
| Only a batch ends a stall | Built. Three tests model a draining backlog without batches, and failed. A shrinking backlog is progress, so that is the better rule. |

## What remains

- **With 30,000 equal senders, a light one is refused too.** Its 4 orders/s are about its fair share, and the threshold overshoots. The SDK retries, so its wait includes a backoff.
- At three times the capacity, those senders wait up to 2.4 s in the model.
- A long stall ends with the refusal of cancellations too, at 1.8 s of the earlier traffic instead of 800,000 events.
