# A refusal without a fence did not cover a gateway with a longer timeout

**Found** by reading [the design of fences](../fences-for-all-refusals.md). On full disks, one gateway answered `not_executed` after 10 s, and one with a timeout of 60 s executed the order once there was space.

**Cause.** The proof was the refusing gateway's own timeout, and it left no trace in the venue.

**Fix.** Such a refusal also needs an *expiry notice* after its arrival: a carrier with the fixed tag ID `part expiry` and the refusal's wait. The nodes admit it as a cancellation, and all waiting refusals share one per second.
An event that can live over 10 s is `unless_tagged` with that ID. A gateway that reads a notice with a shorter wait than its own limits its earlier calls to 10 s.

Take an attempt that arrived before the refused call. If its event was built before its gateway read the notice, the shard skips it after the notice, and otherwise the refusal's read shows it. If it was built later, it expires 10 s after
its arrival, which precedes the refusal's last read. An account that is not in the shard can record nothing, so its first update there limits the calls that are 5 s older. Without streams, the limit always applies.

**Options.** A limit of 10 s on every attempt, or a lease that executed orders extend, would end each order in an outage of 10 s. A fence for each ID as a cancellation would use up the cancellations that full disks admit.

**Cost.** A refusal is `unknown` if not even a cancellation passes. Each event of a gateway with a timeout above 10 s has 13 more bytes, and a notice makes the shard skip those in flight once. The carrier of an unknown target has no room for
the condition, so it can still use the ID, with no other effect. The entry rule needs clocks within 5 s.

**Test.** `refusal_without_a_fence_ends_the_attempt_of_a_gateway_with_a_longer_timeout`.
