Superseded by [replicated-order-ids.md](replicated-order-ids.md).

# String client order IDs that survive a kill

## Problem

REST and FIX clients name orders with strings. The venue deduplicates 64-bit numbers. A gateway that is
killed between sending an order and answering must give the repeated request the same number.

## Options

| Option | Result |
| --- | --- |
| Hash the string into the number | Not built. It needs no disk, but the venue keeps only a window of the highest numbers, so most hashes would fall below its floor. |
| Carry the string in the event | Not built. Every replica would index strings on its critical path. |
| Remember IDs for a fixed time | A repetition after that time executes twice. It is the only hard bound on the disk, so `expired_id_retention_s` offers it. |
| Fsync the binding before sending, and keep it | Implemented. It costs one group fsync. After `history_retention_s` only the ID and its receipt ID remain, and a repetition is refused. |

Answers are derived from the account's certified feed, not from the SDK's result for the submission.
One path then serves first answers, repetitions, maker fills, the WebSocket drop copy and FIX, and only
the bindings need to be durable: everything else is recomputed, with the same ExecIDs.

`tests/rest.test.js` kills the gateway eight times, and one node, under 32 concurrent senders. In three
runs of about 1,050 orders, 28 to 54 were stored but unanswered; none was duplicated or lost. A one-off test cut
the gateway machine's power three times under a FIX client, which repeated its unanswered orders and its
last 500 each time. All 48,018 orders were acknowledged, the venue held exactly that many, and every Logon
had a higher sequence number than any earlier message.

Pruning scans the store four times per retention period and deletes under the account's lock. A
compaction filter would need no scan, but it cannot see whether an order is open or a FIX client has had
a report. The first version broke the console, which asks for an account's latest updates by index and
would have reconnected forever on an idle account; hence `skip_pruned`.

In one run of 255 s at 20,000 FIX events/s, with 50 s of history and no retention of expired IDs, the
directory grew by 16 MB/s for two minutes and then varied between 1.7 and 2.4 GB. p99 was 89 ms against the
probe's 33. An earlier run with 20 s ended when the benchmark cancelled a filled order that had been
pruned, and got `unknown_order` as designed.

## Mistakes found by rereading the first version

- It handed FIX reports to the engine while the client was offline. A Logon with ResetSeqNumFlag then
  deleted them. Reports now wait in the gateway's store.
- A FIX replace subtracts the filled quantity, which is stale just after a restart. It is now refused
  until the feed has caught up. A fill that raced with the replace could still exceed OrderQty, and so
  could a replace of a replace in flight, whose chain counted as unfilled. No change in the gateway alone
  prevents the first, so the venue got `ConditionalReplace`. Letting the venue subtract the racing fill
  would avoid the rejection, but the book does not distinguish a fill from a reduction.
