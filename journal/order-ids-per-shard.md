# Client order IDs per account and shard

The carriers and the wait without `pair` have since changed: see [streams and fences](streams-and-fences.md).

## Problem

Release 0.3.0 made a client order ID unique across shards. Shards share no transaction, so the gateway built one: it chose a home shard for each account,
claimed every ID there before it sent the request elsewhere, and wrote each refusal into the venue so that no other gateway could contradict it.

The bug records showed the cost. Three concerned only the choice of the home shard, and about a dozen more concerned claims and refusal records that
starved, overtook or blocked real requests. Seven were still open. Two of those gave wrong answers: a mass cancel with a used ID cancelled orders, and an order
that FIX had rejected for good executed on another gateway. Outside the home shard, each order took two round trips and two events, and stopped whenever that shard did.

All of this protected one case: a client that gives the same ID to two *different* requests. A true repetition names the same pair, so it reaches the same shard, which
already deduplicates tags.

## Options

| option | result |
| --- | --- |
| Keep claims, and fix the open bugs | Rejected. Each earlier fix had added a rule, and the dependence on the home shard is the mechanism itself. |
| One gateway holds a lease on the account | Not built. It needs replicated state, a takeover needs every shard, and two gateways could no longer run at once. |
| An ID per account and pair | Not built. Withdrawals have no pair, and the shard counts tags per account. |
| An ID per account and shard, and no look at other shards | The simplest. A program that relies on 409 to notice its own reuse of an ID would lose that silently. |
| The same, with a 409 if the gateway's own cache has the ID elsewhere | **Chosen.** Another gateway may lack that knowledge and execute the request, so this 409 waits like `not_executed`. |
| A shard prefix in the ID of a withdrawal | Not built. It needs no coordination, but breaks every program that withdraws. |
| Reserve the ID of a withdrawal in shard 0 | **Chosen.** It is one sequential step before the submission, outside the queues, so no order or cancellation waits behind it. |

## Refusals without records

A refusal is true if no attempt that it covers executes later. An attempt expires `request_timeout_ms` after a gateway read it. A read of the feed that begins at
the refused call's own timeout therefore shows every earlier attempt that will ever execute. The price is time: `not_executed` now takes the whole timeout.

That price is too high for the cancellation of an unknown order, which is routine. Such a request goes through its ordinary queue as an event that the shard always rejects,
and so has a certified outcome after one round trip. It uses up the ID, and one event of the rate limit. Without `pair`, there is no shard to ask, and the answer waits for the timeout.

A client that cannot wait states a `deadline`. It is compared with the gateway's clock, because the SDK takes a lifetime and not a consensus time. The proof waits 1 s longer for that reason.

## The mass cancel of all pairs

The old one used its ID last, in the home shard, and computed its answer again at each repetition, partly from the open orders of that moment.
A success turned into a rejection when a pair was listed again. A shard in which the key could only read made every answer "repeat".

| option | result |
| --- | --- |
| One marker after the parts, in each shard | The parts execute before the shard has seen the ID, so a race with another use of the ID still cancels. |
| One marker before the parts | It closes that race. A repetition cannot tell an interrupted attempt from a pair that was listed since, and cancels later orders there. |
| A marker before the parts, and one after them that holds the outcome | **Chosen.** Open orders are consulted once, to decide whether an unreached pair matters. From then on the answer is a record in the venue. |
| An action that cancels all pairs of a shard | The best end state: one tagged event in each shard, and no markers. It needs a rules version, and the gateway must serve venues that have not activated it. |

The first version submitted the steps one by one. The start marker then left in a batch of its own, and the parts waited for its receipt and for a read of the feed.
A test that stalls the parts in a proxy found no part there. All steps now enter the queues under one lock.

A record of real processes once showed parts of a retransmitted mass cancel up to 0.2 s after its end marker. A part was sent after a read of the feed without the marker, and nothing
stopped it on its way. Under rules version 5, the start marker and each part are now `unless_tagged` with the end marker's ID, so the shard decides. A simulated test delays one part by 0.5 s.

Another record showed a count of 0 for an ID that had cancelled orders. An attempt whose parts had expired took "no open orders" as final, while a new order and the parts of a repetition
were in flight before its end marker. An attempt now ends only once each part has executed or has failed permanently, so the recorded count covers every part. Otherwise the client must repeat it.
The test "a mass cancel that timed out gets a final answer" had expected the unsafe success in two places. It now expects the request to repeat there, and then the same report.

One case remains. A shard that the account joins after the report has no marker. If a gateway with an empty cache cannot read any earlier shard, the repetition
equals a new request there and executes. Waiting for those shards would keep a mass cancel from working during a stall, when it matters most.

## Receipt IDs of updates with only tags

Such an update has no sequence number from which to derive its recovery epoch. Release 0.3.0 wrote the epoch into each reservation, and read it once for each process,
so a gateway that ran through a recovery named an update differently from a restarted one.

| option | result |
| --- | --- |
| Read the epoch for each reservation, and cap it by the header's | The first fix. Another program's tag, and a tag that a large record splits off, state no epoch. As the first update after a recovery, each got the ID of a lost receipt. |
| Read the shard's epoch when the update arrives | After two recoveries, the read shows only the second, so a new gateway would disagree with an old one. |
| Find recoveries in the committee changes | A recovery is three or four ordinary key rotations. |
| The header's epoch for every such update | It renames all of them after any key rotation. |
| The header's epoch if it exceeds the previous update's, and otherwise that update's epoch | **Chosen.** It depends on the feed alone, and tags state no epoch. |

A recovery's epoch exceeds that of every lost header, so no ID repeats. After a mere rotation, the next sequence number lowers the suffix again. The header's epoch therefore
refuses only cursors at those updates, and none that is ahead of the gateway. The cost is that a bare `feed_index` there gets `expired` also after a rotation.

## Stored data

The cache has format version 3. An older one gives up its FIX sessions and is rebuilt, which also ends two bugs that existed only in old caches. Old claims count as reservations, and old refusal records bind nothing.
Shard 0 lacks the IDs that earlier releases used elsewhere, so each new cache reads all of an account's feeds once before its first debit. The same read covers a reservation that a disaster recovery has lost.

## Tests

`order_ids`, `debit_ids`, `shard_stall`, `mass_cancel`, `refusals` and `deadline` in `crates/qcx-gateway/tests`.

## What each refusal covers

| answer | when it comes | what never executes |
| --- | --- | --- |
| `invalid_request`, `unauthenticated`, `forbidden`, `unknown_pair` | after one read | this attempt |
| `not_executed`, `overloaded`, and a conflict with another shard's ID | at the request's timeout | this attempt, and each that any gateway had read before it |
| `unknown_order` for a `client:` target without `pair`, or before rules version 5 | once each of the account's shards has a *fence*, a tag that ends the earlier attempts; else at the timeout | the same |
| `deadline_exceeded` | 1 s after the deadline | each attempt with this or an earlier deadline, if the gateways' clocks agree within 1 s |
| A conflict within the request's shard | at once | any attempt |
| Any other `unknown_order` | as a certified outcome: the shard rejects an empty event with the request's ID, and checks there that a `client:` target is still unused | any attempt |
