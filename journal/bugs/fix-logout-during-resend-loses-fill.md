# A Logout in the middle of a resend hid a fill

Found by a model-run test of the FIX interface. A client that logged out during the resend of 60,000 fills ended up with
59,999.

**Cause.** The gateway answered the Logout at once, and the client counted that answer as the next missing message.

**Fix.** The answer follows the end of the resend. The client's further input is ignored until then.

**Test.** `logout_is_answered_after_the_resend` in `fix/session/tests.rs`.
