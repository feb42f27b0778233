# A refusal took the number of an unread fill

Found by a model-run test of the FIX interface. A client crashed before it read a fill, was refused once, and then
resumed without a gap and without the fill.

**Cause.** The client counted the refusal's Logout as the message that it was missing, whatever its MsgSeqNum.

**Fix.** A [wrong password](fix-fill-lost-after-wrong-password.md) gets no Logout. After any other Logout,
the next Logon [repeats the unconfirmed messages](fix-sequence-numbers-hide-fills.md).

**Cost.** Repeated reports.

**Test.** `refusal_that_may_hide_a_message_causes_its_repetition` in `fix/session/tests.rs`, and "refused Logons lose no
fill" in `fix_delivery.test.js`.
