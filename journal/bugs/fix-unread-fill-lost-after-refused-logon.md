# A refusal took the number of an unread fill

Found by a model-run test of the FIX interface. A client crashed before it read a fill, was refused once, and then
resumed without a gap and without the fill.

**Cause.** The client counted the refusal's Logout as the message that it was missing, whatever its MsgSeqNum.

**Fix.** A [wrong password](fix-fill-lost-after-wrong-password.md) gets no Logout. Every other Logout that the gateway
initiates schedules the [repetition of unconfirmed messages](fix-timed-out-logon-loses-fills.md).

**Test.** `refusal_that_may_hide_a_message_causes_its_repetition` in `fix/session/tests.rs`, and "refused Logons lose no
fill" in `fix_delivery.test.js`.
