# The second submission of a number waits for its request's expiry

**Found** by the simulator: `qcx-lab simulate --twins --seed 6103091` on `e7159da7` failed with `Liveness`. It was not reproduced on real processes.

**How it showed.** A client had two different orders with number 35 in flight. The first one's request did not execute, and the second one's did. The first submission got that outcome, correctly flagged as a resubmission. The second had no result after 20 s.

**Cause,** from the trace and by reading. An `Executed` record completes only the oldest submission of its number (`take_used`). The other one waits for a record of its own, but its request is the one that executed.
It is signed again only when that request expires. That usually takes the request's lifetime, and here 28 s, because the client's estimate of the time came from wrong clocks. 0.4.0 has the same rule.

**Still open,** and without a test. The record should complete every sent submission of the number, or make the others retry at once.
