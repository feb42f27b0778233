# The console showed a filled order as open

Found by a model-run test of the console in Chromium. After an outage, the result of an order stayed at 0 traded
although it had filled.

**Cause.** A result was the request's first outcome, and nothing updated it.

**Fix.** While a displayed result describes an open order, the console reads that order twice a second.

**Cost.** Two reads per second for each displayed open order.

**Test.** "the result of an open order follows its fills" in `console_state.test.js`.
