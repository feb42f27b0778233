# Clicks on Next and Previous were lost

Found by a model-run test of the console in Chromium. It happened while the open orders changed.

**Cause.** Each refresh replaced the buttons, also between a press and its release.

**Fix.** They are replaced only when the page or the set of buttons changes.

**Test.** "an update during a click on Next does not lose it" in `console_state.test.js`.
