# Sequence numbers hid fills in four more ways

Found by reading the code (1) and by a model-run test of FIX (2 to 4).

1. A client logged out while it had a gap, and counted the answering Logout in place of a fill.
2. QuickFIX used gateway A, then B with a reset, then A without one. It dropped A's connections until the numbers met. The fills that
   A had sent on those connections were below the client's number, and the next TestRequest confirmed them.
3. The gateway was killed just after a reset. The reset was in the write-ahead log, and the scheduled repetition was not.
4. QuickFIX was paused for over 120 s, rejected a fill for its SendingTime, counted it and logged out.

**Cause.** The [repetition](fix-timed-out-logon-loses-fills.md) ran only after the events that were known to break the numbering.

**Fix.** Every Logon repeats the unconfirmed messages. A message counts as delivered only if the client answered a TestRequest that
followed it on the same connection, which does not depend on any sequence number. The exception is the first Logon after an upgrade from 0.2.0,
if it has no reset and no refusal preceded it: that release recorded no confirmations, so days of reports would be repeated.

The first version still stored the copies. Each reconnection then added the whole backlog to the client's next gap, so a slow client might
never have caught up. Now a resend replaces copies with a gap fill, and a TestRequest after every 256 messages confirms a part of the repetition.

**Cost.** A client that reconnects gets the reports of its last second again, with PossResend. One that answers no TestRequest gets all of its reports again.

**Test.** `every_logon_repeats_the_unconfirmed_messages` and the two tests after it in `fix/session/tests.rs`. In `fix_delivery.test.js`: "a client's Logout above
its own gap hides no fill", "a return to an earlier gateway without a reset loses no fill" and "a gateway that stops directly after a reset loses no fill".
