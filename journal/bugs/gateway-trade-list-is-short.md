# A list of 1,000 trades had fewer

Found by a model-run test of market data under load.

**Cause.** The list omitted the trades after the book's sequence number, although they had already evicted the oldest ones.

**Fix.** The REST list includes them.

**Cost.** None.

**Test.** "a list of 1,000 trades is complete while more trades arrive" in `market_history.test.js`. It needs a race to fail.
