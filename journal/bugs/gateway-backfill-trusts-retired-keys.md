# The gateway's backfill of trades trusted retired keys

**Found** by a model-run reading of the code, after [the same mistake in receipt lookups](gateway-receipt-lookup-trusts-retired-keys.md). In the reproduction, all four operators
rotated their keys under a running gateway. Its new connections were then routed to a copy of the nodes with the old keys, and the first read of the trades returned that copy's trade.

**Cause.** The backfill's client connected only at its first use, and until then it kept the committee of the gateway's start.

**Fix.** Each range of the backfill opens a client with the committee changes that the gateway's main client has verified.

**Cost.** New connections for every 2,048 updates.

**Test.** "nodes whose keys have retired since the gateway's start serve no earlier trade" in `retired_keys.test.js`.
