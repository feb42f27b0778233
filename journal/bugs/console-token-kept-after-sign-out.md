# Signing out kept the token while the gateway hung

Found by a model-run test of the console in Chromium. The tab stayed signed in.

**Cause.** The token was removed when the page unloaded, which waits for the gateway's answer.

**Fix.** The token is removed and the console hidden before the reload.

**Test.** "signing out does not wait for the gateway" in `console_state.test.js`.
