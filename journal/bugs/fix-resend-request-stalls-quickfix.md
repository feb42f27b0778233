# QuickFIX accepted no report for 72 s after a gateway restart

Found by a model-run test of the gateway. A session that sent 500 orders per second stalled within six restarts. Its orders kept executing, and the reports came after its heartbeat timeout.

**Cause.** Both sides had a gap. The gateway sent a second ResendRequest within its own resend, with the number just above the resent range. QuickFIX answers a ResendRequest above
its gap without queueing it, and still considered its own request open, so it waited for that number and requested nothing.

**Fix.** A ResendRequest waits for the end of the resend, like [a Logout](fix-logout-during-resend-loses-fill.md). One that precedes the client's request is part of the resent range.

**Cost.** If the client has skipped a number that the gateway has not requested yet, its later requests wait for the resend.

**Tests.** `resend_request_follows_the_resend` and `repeated_resend_request_follows_the_resend` in `fix/session/tests.rs`.
