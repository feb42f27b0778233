# "Load older" never reached the first fill of a busy account

Found by a model-run test of the console in Chromium. Each click also delayed the live rows.

**Cause.** A click replayed a larger window that was counted from the newest update, on the live subscription.

**Fix.** Each shard has a cursor at its oldest loaded update, and [older pages](console-fills-missing-in-activity.md)
arrive on a connection of their own.

**Test.** "Load older reaches the first fill while the account trades" in `console_state.test.js`.
