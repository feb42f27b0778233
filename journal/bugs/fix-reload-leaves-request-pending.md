# A FIX request stayed Pending after a change of its client's settings

Found by a model-run check of client records under faults. A cancellation waited on a gateway without links, the client's rate limit was changed, and another gateway executed the repetition.
The client's last report was Pending Cancel.

**Cause.** [An earlier fix](gateway-replaced-token-reads-outcome.md) gives a revoked client `unknown` instead of another attempt's outcome. That was the call's last result.

**Fix.** FIX is exempt, because its answers go to the client's current session. A connection now checks its revocation before it handles any event, so a revoked one that resumes reading gets no such answer.

**Cost.** None.

**Test.** "another gateway's attempt resolves a Pending request after a reload" in `fix_expiry.test.js`.
