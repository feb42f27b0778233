# An order that a reload rejected then executed

Found by reading the code. A change of the client's settings closed its FIX connection and refused a queued order. The client reconnected
and repeated the unanswered order. It read Rejected, and then New.

**Cause.** That refusal was not recorded in the venue, although it does not apply to the next attempt. A request that arrived
just after the change was even refused without a check for an earlier execution.

**Fix.** Both take the path of the other transient refusals, so the rejection also holds for a repeat.

**Cost.** One event for each such refusal. The client needs a new ClOrdID.

**Test.** "an order that a reload refused does not execute when it is repeated" in `fix_expiry.test.js`.
