# The gateway's limits started too late

**Found** by a model-run test of the guards. Silent TLS connections of one address delayed another by 20 s, unfinished headers held 1 GiB, long pair names 2.3
GiB, and 2 MB of FIX garbage logged 66 MB.

**Cause.** A connection counted for its address only after its handshake. Headers had hyper's default limit, bodies no timeout, queued names no limit, and each
skipped FIX fragment a log line.

**Fix.** A visitor's connection counts when it is accepted. Up to 16 excess ones get 1 s for each of the handshake and the header, and further ones close at
once. A header has at most 64 KiB, a body 60 s, and a queued name 128 bytes. A FIX connection logs garbled input and the client's rejections only at powers of
two.

**Cost.** A burst above the limit sees closed connections instead of 429. The listeners that need a token still have no limit per address, because a load
balancer would be one address.

**Test.** `input_limits.test.js` and `incomplete_body_times_out`.
