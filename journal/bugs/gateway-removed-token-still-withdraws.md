# A replaced token still withdrew

Found by a model-run test of the gateway. A request whose body arrived a minute after the token's replacement executed.

**Cause.** The token was checked only with the header.

**Fix.** Revocation is checked when a request is queued, and again before each batch.

**Test.** `request_checks.test.js`.
