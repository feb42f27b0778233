# A time limit on the backlog

The first design was built in `999ffbaf` and `a64884de`, and [removed](#why-it-was-removed). The product has [the second](#the-second-design).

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
- The peak decays with a time constant of 1 s, except during a stall, and is corrected for the size of the batches. It is about equal on all replicas, which must refuse the same requests.
- Without a stall, the limit starts no lower than the backlog at the end of the 0.8 s. So it refuses nobody if the heavy senders' refusals have stopped the growth.
- A replica that is over 1 s behind applies no time limit, because it would have to fetch each request that it refuses.

A burst is not affected: the limit starts above the 720 ms from which a standing queue was already shed.

## The model

The longest queue in seconds at twice the capacity, with the lowest threshold in events/s in parentheses. A light sender needs 5. The column of the time limit alone is of its first version.

| capacity, senders, time per block | before | elapsed time only | time limit only | both |
| --- | --- | --- | --- | --- |
| 50,000, 300, 20 ms | 0.9 (85) | 0.9 (85) | 0.9 (85) | 0.9 (85) |
| 50,000, 300, 200 ms | 2.8 (4) | 0.9 (107) | 2.8 (0) | 0.9 (107) |
| 50,000, 30,000, 20 ms | 3.2 | 3.2 | 1.5 | 1.5 |
| 50,000, 30,000, 300 ms | 6.5 | 3.5 | 4.2 | 1.3 |
| 300,000, 300, 200 ms | 1.7 (145) | 0.9 (640) | 1.7 (28) | 0.9 (640) |
| 300,000, 30,000, 20 ms | 2.1 | 2.1 | 1.5 | 1.4 |

The same after a stall at 80% of the capacity, when the senders then offer ten times their rate:

| capacity, senders | before, stalls of 1.5 and 30 s | after |
| --- | --- | --- |
| 50,000, 16 | 6.9, 11.8 | 1.0, 1.2 |
| 50,000, 30,000 | 13.3, 14.0 | 1.6, 1.6 |
| 300,000, 16 | 1.6, 2.0 | 0.9, 1.1 |
| 300,000, 30,000 | 2.1, 2.3 | 1.6, 1.6 |

## Real processes

Each node had two cores of a 32-vCPU AMD machine without AVX-512, and three venues ran side by side. One account placed 4 orders/s. Each overload offered twice a capacity that a first run had measured.
The first two columns alternated at 0% steal time. The last is of another machine with up to 4% (22% in one stall), and also has the day's changes to verification, sealing, execution and the SDK.

| case | before (`2c90044f`) | first version (`2d5d1259`) | with the peak of 1 s |
| --- | --- | --- | --- |
| Two of four nodes pause for 12 s, sealed, at 50,000 requests/s: s to the first receipt | 2.5, 2.7, 2.4 | 1.5, 2.0, 1.8 | 0.9, 0.5, 0.4 |
| Sealed `crash`: orders over 2 s, of 52 | 19, 5, 17 | 0, 10, 1 | **22, 26, 26** |
| its longest wait, s | 4.9, 2.8, 3.0 | 1.6, 3.1, 2.0 | **4.0, 4.6, 5.1** |
| Unsealed `retail`: orders over 2 s | 50, 49, 52 | 48, 43, 52 | **42, 25, 32** |
| its median wait, s | 4.6, 3.2, 5.8 | 4.1, 3.4, 4.5 | 5.2, 1.7, 2.3 |

Sealed `single-signature` waited at most 0.5 s in the last build, but it was hardly overloaded: two of its three runs had no refusal.

**The stall is fixed, and the overload is not.** The last column is no comparison, so its worse `crash` may come from the machine or from any of those changes.
In it, blocks kept committing and the pool stayed small, while execution published only 27,000 to 60,000 events/s for about 4 s, and then 300,000 to 500,000. The cause of that pause was not traced.

Two mistakes followed from the model, in which all events cost the same and there is one replica:

- The first peak decayed in 5 s. A preload of batched events, or one large batch, raises it to several times the capacity for single signatures. With that history, the model waits 3.1 s.
- The exemption of a lagging replica used the flag of `/ready`, which is also set when execution trails the replica's *own* commits by 1 s. **So an overload of execution switched the limit off on all four.** All runs above have that mistake.

## Options

| option | result |
| --- | --- |
| Count the elapsed time of every batch | Rejected by analysis. A step of the network's delay is then an overload until its round trip is measured, which an existing test forbids. |
| Let the floor fall with the delay | Rejected by analysis. In a brief slowdown the current drain rate overstates the delay, and light senders would be refused. The peak rate does not. |
| Limit a stall's backlog to its size after 1 s | Rejected by analysis. A paused node has not seen that second, so the replicas' limits would differ, and the group orders the union of what they admit. |
| Start the limit at 910 ms also without a stall | Built. At three times the capacity, 16 senders lowered the threshold to 0 instead of 27, for the same wait of 1.7 s. The chosen rule costs 0.6 s there with 30,000 senders. |
| Only a batch ends a stall | Built. Three tests model a draining backlog without batches, and failed. A shrinking backlog is progress, so that is the better rule. |

## Why it was removed

Three adversary tests failed in CI. In them, the network's delay steps from 30 to 100 or 150 ms while one operator inflates blocks, and honest clients send 1,000 events/s. Node 0 refused 1,407 honest requests, and one order took 3.0 s.

| attempt | 100 ms | 150 ms |
| --- | --- | --- |
| Without the time limit | 1,193 refusals | not run |
| Elapsed time only from a backlog of 20,000 events | 1,407 refusals | 2,404 refusals |
| Without elapsed time | passes | 2,386 refusals |
| Without both | passes | passes |

Both guesses were wrong. A slower network does grow the backlog over batches that have events. And the backlog is not the honest clients': it had 75,000 to 960,000 events, nearly all the faulty operator's, against a limit of 20,000 to 57,000.
So one operator could make the honest nodes refuse every order for 3 s after a view timeout. That is worse than a slow recovery near the capacity.

A next attempt should limit only the events that the node's own frontends have admitted, because refusals shorten nothing else. It also needs a model with a second source of events.

## What remained

- **With 30,000 equal senders, a light one is refused too.** Its 4 orders/s are about its fair share, and the threshold overshoots. The SDK retries, so its wait includes a backoff.
- At three times the capacity, those senders wait up to 2.3 s in the model.
- A long stall ends with the refusal of cancellations too, at 1.8 s of the earlier traffic instead of 800,000 events.

## The second design

`frontend/overload/time_limit.rs` counts only the uncertified events that the node's own frontends have admitted. Ordering marks them in the pool, and carries their number with each block, also with an incomplete one.
The queue delay of the controller is unchanged, so the elapsed time of a batch is no longer part of it.

- That backlog *stands* above 190 ms and five round trips of the peak drain rate, and above 20,000 events.
- The limit applies once a standing backlog has grown for 0.8 s, or has had no batch for 1 s. That time rises to 3 s, and falls while nothing stands, which also covers the queues that clients send after a stall.
- The threshold falls over the range from 630 to 1,260 ms. A larger burst starts at 40% of its own range, where only heavy senders are refused.

The three adversary tests pass unchanged. The model has a second source of events.

**The question for a 32-core machine:** which of this limit, [the bounded lead of a shard](oldest-blocks-first.md) and [the rule for a lagging node](bugs/node-that-sheds-alone-never-catches-up.md) shortens a light account's wait?
Four nodes and a generator need 12 cores of their own.

One build had a switch for each. A node had two cores of an AMD guest without AVX-512, two venues ran side by side, and one account placed 4 orders/s. The control is `8f0e7cdc`.
Steal time was at most 6%, except where stated. We estimate the capacity at 60,000 to 70,000 single signatures per second.

| case | control | without the time limit | with all three |
| --- | --- | --- | --- |
| Sealed `retail` at 48,000/s, two nodes pause for 4 s: s to the first receipt | 7.9, 7.9, 7.4 | 7.9, 7.5 | 4.4, 3.3, 3.7, 3.2 |
| Unsealed `retail` at 130,000/s: orders over 2 s, of 36 | 0, 17 | 17, 22 | 3, 14 |
| At 140,000/s, of 44 | 42 (21% steal) | | 6 (21% steal), 38 |
| At 200,000/s, of 36 | 32 | | **35**, and the longest wait was 7.9 s instead of 4.7 |
| Sealed `crash` at 300,000/s, of 44 | 24 | | **29, 27**, at a goodput of 89,000 and 144,000/s instead of 188,000 |

With all 32 cores and at 250,000 events/s, nothing was refused. The p99 of `crash` was 337, 412 and 381 ms against 333, 322 and 427, and that of `retail` 188 against 202.

**The wait after a stall is halved, but still over 2 s. No gain in an overload is shown,** and runs of one build differ more than the builds do. After a stall, the venue refuses more than before: about 30,000 requests/s were still refused 3 to 7 s later, against 2,000 to 9,000.

| option | result |
| --- | --- |
| Count all the time for which the backlog stands, also if it does not grow | 5 and 37 of 44 late orders on `retail`, and 18 and 8 on `crash`. That may be better, but a slower network is then an overload, which `slower_network_is_not_an_overload_at_any_rate` forbids. |
| With that: 0.5 s instead of 0.8, a limit of 420 ms, and a start at 55% of the range | 7 on `retail` and 18 on `crash`, in one run each. |

### What stands in the way

- **The first 0.8 s.** A shock of `crash` put 158,000 requests into the pool before the limit applied. The limit counts events, and that shock has a third of the usual events per signature. A limit in signatures, from the node's measured verification time, was not tried.
- **The nodes shed different requests.** In the sustained overloads, a node often admitted 10,000 to 20,000 requests/s and fetched 20,000 to 40,000. A difference of 60 ms between two backlogs is a factor of ten between their thresholds, and the group orders the union.
  The node that fetches falls further behind, and then refuses light senders too. Untried: keep refused requests for 100 ms, so that a peer's log entry needs no fetch, or send the thresholds in the heartbeats and use their median.
