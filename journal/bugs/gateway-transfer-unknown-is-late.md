# A transfer's `unknown` came late

Found by a model-run test of the gateway. During a stall it took 20 s instead of at most 14 s.

**Cause.** The checks, their confirmation, the debit and the credit each had a full timeout.

**Fix.** All share the request's deadline. The credit continues in the background.

**Test.** `request_checks.test.js`.
