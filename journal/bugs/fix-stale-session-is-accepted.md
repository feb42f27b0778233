# A gateway continues its old session with another gateway's numbers

Found by reading the code, and by a model-run test of FIX. QuickFIX used gateway A, then B with a reset, then A without one.
It lost fills, and A's ResendRequest made an order execute that B had reported as Expired.

**Cause.** A FIX 4.4 Logon has no session identifier. If the numbers fit, it is identical to the Logon of a client that never left.

**Fix.** The delivery of reports [no longer depends on the numbers](fix-sequence-numbers-hide-fills.md), and a refusal over FIX is
recorded in the venue, so it holds on every gateway.

**Still open.** A accepts the Logon once its MsgSeqNum is high enough. It never asks for a request with a lower number that the client could not
send to B. That request neither executes nor gets an answer until the client repeats it, as it must after any change of gateway.

**Attempts.** Each was built and run.

| rule | result |
| --- | --- |
| After a Logon whose number is too low, accept only a reset | An engine that corrects its number from the Logout could no longer resume (`refused_logon_names_its_cause_and_resets_nothing`). |
| The same after two such Logons | With 5 expected, the numbers 3, 4, 5 were refused, which is the case in the test. But 4, 5 and a first number of 5 were still accepted, and a manual correction (2, 2, 5) was locked out. |
| After two such Logons, accept the next and request all messages again | An order that had got a Reject for its future EffectiveTime was resent, and executed. |

No rule on A alone can be complete. If the client only logs on to B, A receives the same bytes and the same feeds as from a client that never left, whose session must continue.
B would have to record the reset in the venue before it answers, and A read that record before each Logon. No client could then log on to cancel while that shard stalls,
and a `read_only` client or a key that cannot write could never reset.

**Cost.** None beyond those of the two fixes.

**Test.** "a return to an earlier gateway without a reset loses no fill" and "a resend to an earlier gateway does not execute an Expired order" in
`fix_delivery.test.js`, and `known_issue_numbers_of_another_gateway_continue_an_old_session` in `fix/session/tests.rs`.
