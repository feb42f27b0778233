# A tick size change made earlier orders unreadable over FIX

Found by a model-run test of the FIX interface. A status request and a repeated cancellation were refused because their
Symbol did not match.

**Cause.** The check compared pair IDs, and a tick size change gives the name a new ID.

**Fix.** It compares the pairs' names.

**Test.** "an order of an earlier tick size keeps its status" in `fix_status.test.js`.
