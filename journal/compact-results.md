# Compact results

## Problem

At peak, the clients' sockets received 814 to 845 bytes per event. Every leaf arrived four times, each copy with
its own Merkle path of about 300 bytes, and every message repeated a header of about 190.

## Options

| option | result |
| --- | --- |
| One node assembles each receipt | It [lost earlier](peak-latency.md#receipts-and-request-bodies), because a client waits for that node. |
| One proof for all leaves of a message | Built. The SDK derives each leaf's path from it, so receipts keep their format. |
| Two nodes send leaves, and two send a signature of about 100 bytes | Built. Any three signers include a sender of leaves. |
| A node keeps recent batches, and resends leaves on request | Not built. It costs memory and adds a call that a client can abuse, while history already has the leaves. |
| Order the leaves by account, so that a client's leaves share more of their paths | Not built. It changes `outcomes_root`. |

The two that were built landed together, and we did not time them apart.

| version | bytes received per event |
| --- | --- |
| before, three runs | 814, 816, 845 |
| after, eight runs | 316 to 326 |
| after, with 4,096 clients | 344 to 373 |
| after, at 700,000 events/s | 267 |

**The CPU time barely changed, which was our wrong guess.** In single runs, which include other changes, the frontends went from 3.0 to 2.8
cores and the load generator from 17.2 to 16.5 µs per event. The kernel takes 48% and 38% of them, and its cost
follows the number of packets, which is the same. Halving it needs fewer senders per receipt, or fewer blocks.

## What a client loses

A client with two signatures used to have their leaves too, and could fetch the certificate from history. Now both may be
bare signatures, if one chosen node lags and the other lies. Three rules cover that.

- All nodes send leaves while one is disconnected, for 10 s after it returns, and for 10 s after leaves were 400 ms late.
- A signature names its number of leaves. If two operators announce more than arrive within a second, the client signs its
  pending requests again and synchronizes its feeds. We chose a second because an overloaded client reads its short
  connections far ahead of its long ones.
- A node still sends leaves for eight batches after a login or subscription. Otherwise the ordinary race between a
  subscription and a batch would start that recovery.

## The SDK and the load generator

Their profile at 700,000 events/s was flat: kernel 18%, signing 16%, copying 8%. Four small changes removed work from it, and none was timed alone:
queues instead of trees for requests in flight and for pending rows, no scan of a new pipeline, and a record of sends that is built after the run.
With the first two, an event cost 8.4 µs at 700,000 events/s, so each event beyond the peak adds about 4 µs.
The final version took 7.8 µs at 1,000,000 events/s, in one run that saturated a machine without AVX-512 IFMA. The target was 6.

We also let a load thread sleep 300 µs between reads, to save the frontends its wake-ups (at most 9% of their time).
The generator took 16.9 µs against 16.5, and the frontends 2.8 cores in both single runs. It was not committed.
