# A mass cancel stayed unknown after a stall

Found by reading the code. If one shard stalled, a mass cancel of all pairs got a BusinessMessageReject and nothing else, even if no order remained.

**Cause.** The late results of its parts were discarded.

**Fix.** The gateway waits for them. It sends the report if each part executed or its pair has no order. Otherwise a second BusinessMessageReject names the pairs.
A rejection would be wrong there, because a repetition that crosses it cancels in those pairs. No final answer is possible during the stall:
the stalled shard may hold an order that the gateway has not read, and may still execute the part.
The first version missed a stall that ends between the deadline and the first answer; a model-run test found that.
The second missed a stall that begins after the last part, during the read of all feeds or the event that binds the ID. Those two steps cancel nothing, so
the gateway now retries them until the shard responds or the client repeats the request.

**Cost.** One read of each shard per timeout, while such a stall lasts.

**Tests.** "a mass cancel that timed out gets a final answer" and "a mass cancel gets a final answer if a stall begins after its last part" in `stalled_calls.test.js`.
