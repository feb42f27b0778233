# The second submission of a number waits for its request's expiry

**Found** by the simulator: `qcx-lab simulate --twins --seed 6103091` on `e7159da7` failed with `Liveness`. It was not reproduced on real processes.

**How it showed.** A client had two different orders with number 35 in flight. The first one's request did not execute, and the second one's did. The first submission got that outcome, correctly flagged as a resubmission. The second had no result after 20 s.

**Cause,** from the trace and by reading. An `Executed` record completes only the oldest submission of its number (`take_used`). The other one waits for a record of its own, but its request is the one that executed.
It is signed again only when that request expires. That usually takes the request's lifetime, and here 28 s, because the client's estimate of the time came from wrong clocks. 0.4.0 has the same rule.

**Fix.** A record that shows a number as used also ends that key's submissions of it in later requests. The oldest one that equals the executed event is the original. A pipeline searches for further ones only after a number that did not exceed all earlier ones, so ascending numbers cost one comparison.
Retrying the others at once was rejected: a retried submission cannot tell its own duplicate from another's, and so loses its flag.

**Test.** `record_of_the_second_submission_of_a_number_completes_both`.
