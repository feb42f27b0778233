# A gateway that lacks pruned updates

## Problem

A gateway tells an old client order ID from a new one by reading the account's whole feed. After [retention](retention.md), a gateway with an empty or old disk cannot.
It answered `pruned` to every call of the account, in all shards and also to cancellations. Reading the code showed four answers that were false besides:

- `pruned` was documented as "not executed again", and replaced `unknown` also for events that had been sent.
- A FIX status request got OrdStatus Rejected for an order that was open.
- A FIX order got Pending New, which promises a final answer that never came.
- The `account` channel accepted a subscription after the whole request timeout, and then silently omitted the shard.

A start that does not wait for the history has the same cause, and is still open.

## What the nodes can prove

A shard's state has the open orders, with only their open quantity, and the hashes of about the last 2 s of tags. History is indexed by event number and feed index, and not by tag.
A replaced disk fetches nothing below the retention height. No node can therefore prove that an ID is unused.

## Options

| option | result |
| --- | --- |
| Keep every ID's hash in the shard's state | Rejected before: 346 GB a day at 250,000 events/s, in every checkpoint. |
| An index of tags beside history that is never pruned | The only one that serves new orders and keeps the guarantee. It needs a pass over all stored history, a way to copy and verify it without the batches, and a lookup at three operators before each order of such a gateway. Not built. |
| Forget the IDs of pruned history | Rejected. An old request would execute twice. |
| Start from the certified open orders, and follow the feed from there | Not built. Reports would lack the placed and filled quantities, which FIX requires, and new IDs still could not be accepted. |
| Follow the feed from its first retained update | Not built. It recognizes recent repetitions, but every list and every `unknown_order` would need a rule for the orders that it never saw, and it accepts no new order either. |
| Send a cancellation without its tag | Rejected. Its repetition on another gateway would be a rejection, and a repeated mass cancel would reach later orders. |
| Confine the gap to its shard, and execute there what has no ID | **Chosen.** Such a call needs no feed: its answer comes from its own receipt. |

The gap is checked where a shard's queue advances, so the calls that were queued before it was found take the same path. An event already in flight gets `unknown`.
A mass cancel with an ID writes no end marker, so its repetition on a complete gateway cancels the remaining pairs.

## Limits

FIX and the CCXT classes give every cancellation an ID, so they cannot cancel single orders in such a shard. The ID of a withdrawal is unique in the whole venue, so a gap in any shard refuses it.

## A second look

Two further designs were worked out, and neither was built.

| option | result |
| --- | --- |
| Resume when a summary shows no open order, and accept only IDs with a prefix that names a later feed index | It keeps the guarantee with no change of the nodes. But the account must cancel its orders, and every client must change its IDs, again after each lost disk. The tag count must be found by a binary search of skipped events. |
| `qcx prune` keeps the tags of what it removes | The index above, built only when needed. It still needs a lookup that two nodes confirm, a transfer to replaced disks, and the placed and filled quantities of old open orders. It cannot cover a lost move, whose batches no node had. |

The index of tags remains the only complete fix, also of the wait of a new gateway. [A lost move](bugs/gateway-lost-move-disables-gateway.md) has a procedure that keeps the gateway's own copy.
