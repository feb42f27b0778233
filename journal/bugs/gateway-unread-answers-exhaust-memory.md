# Unread WebSocket answers took 1.5 GiB

Found by a model-run test of the gateway. A client repeated an order with 1,000 fills and read nothing.

**Cause.** Answers were limited by count only.

**Fix.** They count towards the token's output quota. An answer that does not fit pauses its own connection until it is
written. Pausing all of the token's connections would let one stalled reader hold up the cancellations of the others.

**Test.** "unread answers count towards the token's quota" in `streams.test.js`.
