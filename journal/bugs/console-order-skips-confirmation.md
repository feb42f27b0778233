# The console sent an unchecked order without a confirmation

Found by a model-run test of the console in Chromium. After a pair was selected during a stall, a mistyped limit order sold the whole balance at half the best price.

**Cause.** A book that was not loaded counted as empty, and a missing balance caused a warning only for market orders.

**Fix.** Any order needs a confirmation unless both are loaded. The book counts as not loaded from the end of its connection to the next snapshot.

**Cost.** One more click for an order that is entered before the data arrives.

**Test.** "an order without a book or a balance needs a confirmation" in `console_state.test.js`.
