# A changed client lost the answers to its waiting requests

Found by a model-run test of the FIX interface. An order waited during an outage while the client's rate limit was
changed. No message about it ever arrived.

**Cause.** The reload created a new `Application`, and the answer went to the channel of the old one.

**Fix.** The new `Application` takes over that channel, unless the client now has another account.

**Test.** "a request that expired gets its final answer, also after a reload" in `fix_expiry.test.js`.
