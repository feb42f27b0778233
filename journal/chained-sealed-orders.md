# Chained sealed orders

A chained order B waits in its shard for its predecessor A. If B is sequenced first, it is decrypted a block or more before it executes, so a later request can still precede it. One operator could cause that in two ways:

| attack | result before the change |
| --- | --- |
| `split-chains` gives B the timestamp 0 and A the largest one. | It read 2,688 of 18,000 orders a block early, and won no race. The honest replicas had A by then. |
| `omit-predecessors` is 40 ms nearer to the trader than the honest operators, and logs only B. They relay B, and commit it while A is still on its way to them. | **It won 58 of 200 races,** and read 61 orders early. |

With the change, both read nothing early and win nothing. Only the first was known. The manual's "an answer still loses, unless an honest replica has not received the predecessor" described the second as a rare accident, but an operator that is near the trader can arrange it.

## Options

| option | result |
| --- | --- |
| The SDK sends B after A's receipt | A round trip for each chained order, which [streams](streams-and-fences.md) had removed. |
| B is void if it precedes A | An operator could force a retry. |
| An honest replica logs B only when it knows a bound on A's fair time | A message delay for each link of a chain. |
| Sequence B, and withhold its shares until A | A request would belong to two blocks, in history, in the audit and in the verdict rule. |
| The merge reads the predecessor from the request | Followers, the audit and a replica that catches up merge without the bodies of pending requests. |
| The predecessor is a part of the request's key | No room: 64 bits of the digest would leave 96 bits of collision resistance. An operator could also craft such keys for nodes of 0.3.0, which would merge them differently. |
| Hold B back, and then sequence it at its own fair time | A client could park B, and send A when it sees another order. B would precede that order if they share a block. |
| Voters verify each log's claim against the request | Unnecessary, as the next row shows. |
| **Each log publishes the link, which raises only that log's timestamp** (chosen) | A false link is no more than a false timestamp. |

## The rule

A sealed request can name a predecessor by its key, in its signed header. A replica publishes that *link* with its log entry, unless the predecessor is settled. With the timestamp `t` of a linked entry, the merge uses

    max(t, min(the predecessor's fair time, the predecessor's expiry, t + 250 ms))

and takes the second smallest of the four values, as before. A predecessor without a fair time has an infinite one. False links can form cycles, so Dijkstra's algorithm computes the greatest solution, which is unique.

The timeout makes a link a hint. A refused predecessor gets another digest with its retry, and without the timeout the SDK would have to sign all its successors again. 250 ms exceeds the advantage that an operator's
position can give it on Earth. It is also the most that a link adds to a recovery.

The SDK links each chained request to the account's previous one *in the group*, while that is in flight. A link to the true predecessor would show which orders share a shard, and a request with several parts has several.
The price is that a refused request delays the account's other shards by up to 250 ms. So the SDK sends no link for 5 s after the nodes have shed a request, when the shards are visible anyway.

## Safety argument

It assumes one Byzantine operator. `F` is the fair time, and `W` the timeout.

**Secrecy.** Let B name A. An honest log has B's entry with the link, unless A was settled at that replica, and so is in every later block. At most one of the four values is Byzantine, so `F(B)` is at least one honest value.
Either `F(B) >= F(A)`, and the block that sequences B sequences A too, or A has expired, or the horizon is `W` past an honest timestamp of B. In the last case, two honest logs are complete up to there. If both had received A and its own
predecessors, A is due. So B opens before A only if A reaches some honest replica over `W` after B has reached another. No operator controls that. An altered copy of A has another digest, and releases nothing.

**Agreement.** The result is a function of the committed segments. The links of pending requests are in the checkpoint, and history stores those of each segment. The greatest solution does not depend on the order of any map.
A link is dropped when its request or its predecessor is settled, which is also a function of the chain.

**Fairness.** A link only raises a value, so `F(B)` is still no earlier than B's first honest timestamp, and three logs are complete up to it. A request without a link in the honest logs has unchanged honest values, so its promise is unchanged.
A linked one counts as received when the replica has it and its predecessor. A client that releases a parked B by sending A gets `F(B) >= F(A)`, which is no better than sending B then.
That needs A to have no old honest timestamp. A request that one honest log holds is in a second one within about two commits, so a false timestamp can backdate B by no more than that.

**Liveness.** Each value is at most `t + W`, and `next_deadline` has the raised time, so the logs publish watermarks for it. The clock floor uses the unraised time. Otherwise a client could advance the log clocks by `W` with each request.

**Rolling upgrades.** Release 0.3.0 cannot decode a segment with links, so it can never merge one differently. So that no operator can commit one past such a node, a replica publishes, buffers and votes for links only if its
latest committee seals, which needs four upgraded operators. A replica that learns of that committee late drops such segments meanwhile, and fetches them after the heartbeat that has the change.
Segments, history records and checkpoints without links have their old bytes.

## What remains

B still opens early if its link is missing or names another version of A. One operator cannot cause the first two cases, and the third needs an unreachable honest operator as well:

- A is refused or lost, or the account's requests have been shed in the last 5 s.
- A has approvals, so it is not sealed and not in the chain.
- The client seals under two sets of subkeys, and the link names the version that is void.

## What the review found

The argument above covered the merge, and not the code that reads the sequencer or stores segments.

| finding | fix |
| --- | --- |
| A request that waits counted as due, and a due request that stays unsequenced suspends the relay quota. Five a second kept it off. | A request is due only when all its links have timed out. |
| The compactor cached a hedged segment without validating it, and counted only entries: 4,096 segments with 4 MiB of links each. | It checks the links. |
| The successors of a late predecessor tied, and so reached the shard in the order of their digests. | They follow it in the order of their logged times. |
| A log can repeat an entry with a link, and so postpone a request after a replica has found it due. | The replica checks again that the request is due. |
| A forged A stayed in one honest log for 400 ms. The operator could add the second timestamp at any moment, which released B at A's old time: ahead of an order that every honest replica already had, or else never, with a short expiry. | The replicas log a forged request at once if a link names it. Releasing B only on A's third timestamp was rejected, because a log omits a settled A, and B would then wait for the timeout. |
| Waiting requests counted as a queue, and 250 ms is above the 190 ms that admission tolerates. A steady load of them sheds nobody else, so we first let that pass. But with bursts of 12,000 events/s in all, another account was refused on an idle venue. | They count only against the memory. |

## Checks

`model_check/sequencer.rs` searches a chain of two requests, with a Byzantine log that omits or reverses the link. A property test compares the direct merge with previews and with a restart before each block, under arbitrary false links.
The simulator's hand-sealed requests now come in shuffled chains with lost members. The SDK's own chains hardly reached the rule: 0 of 30 seeds did.

**`FairOrder` changed.** It raises a linked request's upper bound to its predecessors' honest timestamps, limited by the horizon of their blocks and by `W`. Unlinked requests have the old bound.

## Cost

The `costs` test in simulated time, sealed, per event. In both loads, every request has a link, which is the worst case.

| | single orders, unsealed → sealed with links | requests of 25 events |
| --- | --- | --- |
| median latency, ms | 6.33 → 6.39 | 6.33 → 6.39 |
| client bytes | 1,431 → 2,214, of which 160 are links | 151 → 266, of which 6 are links |
| peer bytes | 2,991 → 4,413 | 136 → 193 |

Isolated orders have no link, and sealing adds the same 0.06 ms to them, so the links add no wait. An order without a predecessor in flight has the same bytes as before. Its limits are unchanged, and the test has new limits for the two chained loads.
