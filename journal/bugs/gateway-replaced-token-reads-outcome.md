# A replaced token reads the outcome of a later order

**Found** by a model-run test of the gateway. A REST request sends its headers before the token is replaced, and its body afterwards. If the body equals a later order, the answer is that order's outcome.

**Cause.** The revocation is checked after the lookup of the client order ID, so that no executed request is denied.

**Open.** The opposite order of the checks gave 401 for executed requests. Answering `unknown` would avoid both bugs, and has not been attempted.

**Test.** "known issue: a replaced token reads no outcome of a later order" in `replaced_token.test.js`.
