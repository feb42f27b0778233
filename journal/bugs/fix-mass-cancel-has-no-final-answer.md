# A mass cancel stayed unknown after a stall

Found by reading the code. If one shard stalled, a mass cancel of all pairs got a BusinessMessageReject and nothing else, even if no order remained.

**Cause.** The late results of its parts were discarded.

**Fix.** The gateway waits for them. It sends the report if each part executed or its pair has no order. Otherwise a second BusinessMessageReject names the pairs.
A rejection would be wrong there, because a repetition that crosses it cancels in those pairs. No final answer is possible during the stall:
the stalled shard may hold an order that the gateway has not read, and may still execute the part.
The first version missed a stall that ends between the deadline and the first answer; a model-run test found that.
A stall that begins between the last part and the event that binds the ID still ends with a BusinessMessageReject, and needs a repeat.

**Cost.** None.

**Tests.** "a mass cancel that timed out gets a final answer" and "known issue: a mass cancel gets a final answer if a stall begins after its last part" in `stalled_calls.test.js`.
