# A FIX order executed after its retransmission was denied

**Found** by a model-run test of the gateway. A second attempt waited on a partitioned gateway. Its flagged repetition on another got a BusinessMessageReject
with reason 0, and the order then executed.

**Cause.** The denial rested on the first attempt's fence, which does not cover a later attempt without the flags.

**Fix.** The denial records its own fence first. Reason 4 instead would make a client repeat for ever when no later attempt exists.

**Cost.** One event for each such denial.

**Test.** "a denied retransmission ends a later attempt on another gateway" in `fix_expiry.test.js`.
