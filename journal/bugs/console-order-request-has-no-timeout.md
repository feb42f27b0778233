# The console waited for ever for a held request

Found by a model-run test of the console in Chromium. The ticket stayed disabled.

**Cause.** Only the health request had a timeout.

**Fix.** Every request ends after 15 s. A trading request is then unknown, and is tracked like any other.

**Test.** "an order that is still on its way stays unknown" in `console_state.test.js`.
