Superseded by [order-ids-per-shard.md](../order-ids-per-shard.md).

# A refused request executed through another attempt

Found by a model-run check of client records under faults. A FIX client reconnected and repeated an unanswered order. It read Expired for the
first attempt, and the repetition then executed. One such report had OrdStatus Pending New. Similarly, a cancellation got `unknown_order`
from one gateway and executed through another, which was a known issue.

**Cause.** A refusal existed only in one gateway's memory. Waiting for the deadline covered earlier attempts, and a window of 2 s covered later ones,
but only after a Pending report and only on that gateway.

| option | result |
| --- | --- |
| Apply the 2 s to every refusal | Rejected. A report can stay unread for any time, and the repetition can go to another gateway. |
| Close the ID in the venue for all protocols | Rejected. The released manual tells REST clients to repeat after 503, and each of their attempts has its own answer. |
| Record the refusal in the venue, and make it final only for FIX | Chosen. |

**Fix.** Before `not_executed`, `overloaded` or `unknown_order`, the gateway writes a tag with the request's ID into the request's shard, or into the
home shard if the target is unknown. The shard skips an event with that ID whose sender had not read the tag. A sender that has read it refuses the attempts
that it received earlier, or every request with that ID if the tag names FIX. So either the request precedes the record, and the answer is its outcome, or no covered attempt
executes. A gateway relies on a record that is not final only if it follows a read that began after the call. The window of 2 s is removed, and `not_executed` no longer waits for the deadline.
A mass cancel of all pairs has no record, and reports these refusals as unknown.

A REST or WebSocket attempt that a gateway reads after the record cannot be told from a deliberate retry. It can execute, and its own answer says so.

The first version sent records through the claims' queue, 1,024 at a time. In a model-run test, a backlog at the venue's rate limit made cancellations in another shard expire.
Records now have their own queue, with 32 in flight ("a backlog of refusals delays no claim").

The same test ran a mass cancel under a refused ID, which is now a conflict.

FIX rejections for invalid input, an unknown pair or a missing permission have [their own entry](fix-rejected-order-executes-on-repeat.md).

**Cost.** Such a refusal takes one more round trip and one event. A FIX client needs a new ClOrdID after it, and the gateway keeps that ID forever.
If the shard accepts no record, a FIX request stays Pending.

**Tests.** In `refusals.test.js`: "an order that FIX reports as Expired executes on no gateway", "unknown_order covers another gateway's attempt" and
"a refusal covers an attempt that reached another gateway later". All three failed before. The conformance suite's FIX client ignored an early denial after a Pending report, and now trusts every denial.
