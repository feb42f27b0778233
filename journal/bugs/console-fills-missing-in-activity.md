# The activity list lacked fills

Found by a model-run test of the console in Chromium. It needed several hundred dead-man renewals between two fills.

**Cause.** The list replayed a fixed number of each shard's updates, whether or not they had rows, so the shards'
windows began at different times.

**Fix.** The list reads each shard backwards until it has a page of rows, and shows only the rows from the time at which
every shard is complete.

**Cost.** An account with few orders and many other updates reads more of its feed when the page opens.

**Test.** "updates without an order hide no fill" in `console_state.test.js`.
