# The gateway's receipt lookups trusted retired keys

**Found** by a model-run reading of the code. In the reproduction, all four operators rotated their keys under a running gateway. Its new connections were then routed
to a copy of the nodes with the old keys, and `GET /receipts` returned that copy's receipt of a different order.

**Cause.** Each lookup of an old receipt opens a new client, which got the committee of the gateway's start.

**Fix.** It gets the committee changes that the gateway's main client has verified. `ClientStatus` has them.

**Cost.** None. **Test.** `retired_keys.test.js`.
