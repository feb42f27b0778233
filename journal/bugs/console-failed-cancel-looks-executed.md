# The console showed a rejected cancellation like an executed one

A lead from a review, reproduced in Chromium. Another program replaced the order just before the click on Cancel. The result was
"Replaced: 0 of 1 traded." in the style of a success, while the new order stayed open.

**Cause.** [An earlier fix](console-resent-cancel-shown-rejected.md) took any closed target as the outcome of the cancellation. So did the lookup after a lost answer.

**Fix.** Only a cancelled target counts as a success. For a replaced, filled or expired one, both paths show "Not cancelled" as an error, with the order's state.

**Cost.** None.

**Test.** "a cancellation of a replaced order is not shown as a success" in `console_state.test.js`.
