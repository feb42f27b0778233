# Streams and fences

## Problems

**One batch in flight.** The gateway waited for a batch's receipt before it sent the next, and so did the SDK after a number that its caller chose. At a 20 ms round trip,
that held WebSocket to about 3,000 events/s, and a maker lost races that it had started first. `after` cannot replace the wait: it names a number, and a number
that an earlier attempt or another program has used releases its successor at once. The gateway also needs more than an order. If an event is skipped, its successors must not
execute, because they may target the number that it did not get.

**A false `unknown_order`.** [A record check](record-checks-after-the-redesigns.md) found one, for a rejected target. The guess there was right. A gateway read the feed, found no target, and sent a
carrier; another gateway's attempt of the target executed in between. A proxy that lets exactly one round trip pass reproduces it at the first try, also with an open target:
"unknown_order at 0-7 denies the open order of 0-6".

**A change without `pair`** whose target was unknown waited for the whole timeout, because it has no shard in which a carrier could bind its ID.

## Call order

| option | result |
| --- | --- |
| `after` alone | Unsafe, as above. |
| A successor names its predecessor's request digest | Not built. Each retry has a new digest, so it would also have to sign all successors again. |
| Each request uses up a fresh marker number | Not built. It needs no new state, but takes numbers from the account's other clients. |
| The shard skips an event whose predecessor is not the stream's last | Not enough. Requests overtake each other in fair ordering, so an operator could force a skip and a second sending. |
| A stream with an index, for which a request waits in the shard | **Chosen.** A skipped event advances the index too, so its dependents are skipped in the same batch and not after 2 s. |
| Streams for every chained request | Not built. Each request would cost an allocation and a map update in the shard. Automatic numbers keep `after`. |

The SDK puts a position on the first and last event of a request, and a duplicate counts as progress. Such a duplicate must therefore wait for its own predecessor. The first version let it skip a wait for a number, as other duplicates do, and its successor could pass a lost request.
The gateway puts one on every event, together with `predecessor`, so the SDK may split and merge its requests freely.

**Safety.** An event with a predecessor executes only directly after that number in its own stream. Once the first event in flight can no longer execute, no later one can, so the gateway builds all of them
again without waiting for their results. It then opens a new stream. An evicted stream has no index and no last number, which causes a skip and never an execution.

The first plan sent the gateway's events outside the SDK's chain. There, nothing holds later requests back while the nodes throttle the first, so they would use up the account's rate limit only to wait
in the shard. They are chained now, for flow control alone. Up to 256 cancellations without an order before them bypass the chain.

**Cost.** A FIX replace that directly follows its order no longer learns of that order's fills first, so the shard rejects it as it rejects any replace that races with a fill.

Streams do not end the collision of automatic numbers with another key's. Such a collision and a repetition under a new key have equal bytes, and the second must be a duplicate.

## Proving an absence

| option | result |
| --- | --- |
| The shard resolves every `client:` target | Not built. It must then keep all IDs of all time in replicated memory, or the gateway still needs the absence of the old ones. The gateway would also lose the terms that a replace copies. |
| The gateway treats a carrier as void if the feed shows its target first | Not built. It needs no rules version, but the client's later requests have passed the change by then. |
| The carrier names the target's ID, and the shard checks it against the tags that the sender has not read | **Chosen.** It reuses the check of the event's own ID, and needs no read before the carrier: one round trip instead of two. |
| Without `pair`: answer after one read of all shards | Wrong. An earlier attempt and its target can both be in flight at another gateway. |
| Without `pair`: a carrier in every shard | Not built. If the target appears in one shard, the ID has two different outcomes. |
| Without `pair`: a *fence* in every shard of the account | **Chosen,** also for shards before rules version 5. |

A fence is a standalone tag with the request's ID that binds nothing. The shard skips every event with that ID whose sender has not read the fence, and a gateway that reads it ends its calls with that ID.
Unlike the refusal records of release 0.3.0, nothing depends on it: if it fails, the refusal waits for the timeout as before. It does not cover a shard in which the account is registered after the read.

A target that is an `order_id` still has a read and a plain carrier. A client learns such an ID from a receipt, which the read then covers.

## The simulation

`Dispatcher` reaches the clock, the SDK and the reads only through `Environment`. `crates/qcx-gateway/src/orders/simulation` runs two of them against real shard engines, under rules versions 4 and 5, with failovers,
lost and reordered requests, partitions, restarts, lost caches and colliding numbers. It checks every answer, the call order and each carrier against the history. It models the SDK and has no consensus, so it is separate from `qcx-simulator`.
Its 82nd seed found a wrong answer in the first fences: the SDK also reports a success if another program has used the event's number, and the gateway took that for its fence. It now waits for its own nonce in the feed.
Debits, mass cancels and the FIX session layer are not in it.

## Measurements

All come from a 32-vCPU machine at a load average of about 100, one run of 2 s each, so only the ratios mean anything. One account and shard, a 20 ms round trip, 4,096 events in flight:

| interface | events/s before | after | stale fills of 20 before, with a taker 5 ms later | after, two runs |
| --- | --- | --- | --- | --- |
| SDK | 17,300 | 23,400 | 1 | 1, 1 |
| WebSocket | 1,400 | 7,300 | 17 | 0, 1 |
| FIX | 1,500 | 6,200 | 18 | 2, 0 |

The gateway's CPU time per event stayed at 60 to 75 µs there. Its profile is flat: a quarter each in the WebSocket connection, the tracker and the SDK's thread, and 15% in the store. The SDK's one thread
signs and verifies for all accounts, so it bounds a gateway with many accounts. A pool of SDK clients needs a shared directory whose reads are no older than any client's updates.

## Not built

**A start that does not depend on history.** A new gateway needs the absence of an ID among all old tags. The shard could keep a Merkle set of ID hashes per account, which grows forever in replicated state. It is cheaper to let nodes index
tags in their history, and to accept an absence from three of them up to a tag count, as the SDK does for old numbers. That count becomes the event's `known_tag_count`. Open orders also need their IDs and fill totals, which only the history has today.

**A cancel-all of 1,000,000 orders** becomes a million reports and store writes in one update, under the account's lock. The commit round and the expiry task take every account's lock in turn, and FIX waits for that round.
The update must be applied and committed in slices, with a cursor inside the record.
