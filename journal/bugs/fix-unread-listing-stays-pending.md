# A FIX order stayed Pending New if its listing could not be read

Found by a model-run test of the gateway, which started it during a stall of 2.5 s and sent an order for a pair listed after genesis. A mistyped symbol during any stall did the same.

**Cause.** The read of the listings ends after 1.5 s, so that it does not hold up the client's later requests. Its failure became `unknown`, and the gateway keeps no such call.

**Fix.** Nothing was sent, so it is an ordinary `not_executed`: the gateway checks for another attempt, [records the refusal](gateway-repeat-crosses-refusal.md), and reports Expired.

**Cost.** One event. The answer waits for the home shard, and the order needs a new ClOrdID even if the stall ends before its timeout.

**Test.** "a FIX order whose listing cannot be read gets a final report" in `listings.test.js`.
