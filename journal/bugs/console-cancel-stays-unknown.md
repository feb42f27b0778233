Superseded by [deadlines for attempts](../console-deadlines.md).

# A cancellation that never executed stayed unknown

Found by a model-run test of the console in Chromium. Its notice never changed.

**Cause.** Only orders were looked up.

**Fix.** Cancellations are looked up by their client order ID too.

**Test.** "a cancellation that expired is not executed" in `console_state.test.js`.
