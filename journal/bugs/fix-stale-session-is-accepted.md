# A gateway continues its old session with another gateway's numbers

Found by reading the code, and by a model-run test of FIX. QuickFIX used gateway A, then B with a reset, then A without one.
It lost fills, and A's ResendRequest made an order execute that B had reported as Expired.

**Cause.** A FIX 4.4 Logon has no session identifier. If the numbers fit, it is identical to the Logon of a client that never left.

**Fix.** The delivery of reports [no longer depends on the numbers](fix-sequence-numbers-hide-fills.md), and a refusal over FIX is
recorded in the venue, so it holds on every gateway.

**Still open.** A accepts the Logon once its MsgSeqNum is high enough. It never asks for a request with a lower number that the client could not
send to B. That request neither executes nor gets an answer until the client repeats it, as it must after any change of gateway.

**Attempt.** The session was discarded after a Logon whose number was too low, so that only a reset could follow. That failed
`refused_logon_names_its_cause_and_resets_nothing`: an engine that corrects its number from the Logout could no longer resume. It also misses a client whose
first number is high enough. A complete fix must record each reset in the venue and read that record at each Logon. It was not built, because no client could
then log on to cancel while the shard with the record stalls.

**Cost.** None beyond those of the two fixes.

**Test.** "a return to an earlier gateway without a reset loses no fill" and "a resend to an earlier gateway does not execute an Expired order" in
`fix_delivery.test.js`, and `known_issue_numbers_of_another_gateway_continue_an_old_session` in `fix/session/tests.rs`.
