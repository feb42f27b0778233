# A mass cancel omitted pairs without naming them

Found by a model-run test of FIX. While the home shard stalled, a mass cancel omitted a healthy pair that had an order without an ID.
Its answer named only the stalled pair, and an order in the omitted pair later filled.

**Cause.** The answer was the error of one part: the first with an unknown outcome, or else the last that was refused.

**Fix.** Every BusinessMessageReject with an unknown outcome begins with the list of pairs whose parts were not executed. That list was [incomplete](fix-mass-cancel-names-too-few-pairs.md).

**Cost.** None. The pairs are still omitted, and the gateway does not cancel in them when the stall ends, because that would execute after the client's later orders. The client must repeat the request.

**Test.** "a mass cancel names each pair that it omits while the home shard stalls" in `home_shard_stall.test.js`.
