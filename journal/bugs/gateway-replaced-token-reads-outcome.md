# A replaced token read the outcome of a later order

**Found** by a model-run test of the gateway. A REST request sent its headers before the token was replaced, and its body afterwards. If the body equaled a later order, the answer was that order's outcome.

**Cause.** The revocation is checked after the lookup of the client order ID, because the opposite order gave 401, which means "not executed", for executed requests.

**Fix.** A revoked client gets `unknown` instead of another attempt's outcome or a conflict. The check is in `answer_call`, so it also covers calls that were already queued.
The outcome of the call's own event is still returned.

**Cost.** Such a request must be repeated with the new token. The difference between 401 and `unknown` still shows whether its one ID is used.

**Test.** `replaced_token.test.js`.
