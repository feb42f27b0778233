# A revoked token looked like a network failure

Found by a model-run test of the console in Chromium. The header said "Reconnecting" for ever.

**Cause.** The health check discarded the error's code.

**Fix.** `unauthenticated` leads to the sign-in page, which shows the error.

**Test.** "a revoked token leads to the sign-in page" in `console_state.test.js`.
