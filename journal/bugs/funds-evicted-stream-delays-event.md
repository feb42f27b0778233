# An event of an evicted stream waited 2 s

**Found** by a model-run review, and shown by a model-run test with 260 clients of one account and shard. An order took 3.9 s instead of 1.5 s.

**Cause.** A shard keeps 256 streams per number space. It could not tell an evicted stream from one whose first request was still on its way, and waited for that request until the timeout.

**Fix.** Under rules version 6, a request does not wait for an unknown stream while its space has 256. It is skipped at once, and the client sends it again. That needs no state.

**Rejected.** Refusing the 257th stream would block a new sender for 30 s.

**Cost.** One more round trip for that event, and for a new stream's second request that overtakes its first while the space is full.

**Test.** `evicted_stream_skips_its_next_event` now asserts when the skip happens.
