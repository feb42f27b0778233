# A rate-limited mass cancel never completed

Found by a model-run test of FIX. With more pairs than the rate limit, every repetition left the same orders open.

**Cause.** Each part cost a token, also one that had executed.

**Fix.** The whole request costs one token.

**Test.** `refusals.test.js`.
