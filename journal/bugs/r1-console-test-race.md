# The test of the activity list failed on a busy machine

Found by CI. It failed in three of four runs under CPU contention.

**Cause.** It took its two row counts at different moments of a replay, so it could stop clicking while older rows
remained.

**Fix.** The [list](console-load-older-never-reaches-first-fill.md) no longer replays, and sets `aria-busy` while it
loads. The test clicks until "Load older" stays disabled, and then asserts the same two counts once.

**Test.** "the activity list reaches the account's first fill" in `console.test.js`.
