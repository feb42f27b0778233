# The estimate counted the account's own orders

Found by a model-run test of the console in Chromium. It showed twice the amount that then traded.

**Cause.** The estimate used the public depth, but self-trade prevention cancels the account's own makers.

**Fix.** It subtracts the account's open quantity at each price. The 2% warning still measures from the displayed best
price.

**Test.** "the estimate skips the account's own orders" in `console_state.test.js`.
