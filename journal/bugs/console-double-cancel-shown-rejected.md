# A second click on Cancel replaced the result with a rejection

Found by a model-run test of the console in Chromium. The order had been cancelled.

**Cause.** Each click was a request with its own ID, and the second one found no order.

**Fix.** A click is ignored while that order's cancellation is in flight, and after it has succeeded.

**Test.** "a second click on Cancel sends no second request" in `console_state.test.js`.
