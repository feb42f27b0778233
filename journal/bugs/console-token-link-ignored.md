# A token link was ignored in an open console

Found by a model-run test of the console in Chromium. Signing out then entered the link's account.

**Cause.** A change of the URL's fragment does not load the page, so the token stayed in the address.

**Fix.** The page reloads when its fragment changes.

**Test.** "a link replaces the account that is signed in" in `console_state.test.js`.
