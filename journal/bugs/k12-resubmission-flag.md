# `is_resubmission` is false for a repeat

**Found by** a review of the documented limits.

**Cause.** After a retry, a duplicate can be the submission's own earlier version, so the SDK did not set the flag. It also
ignored a duplicate that had only two signatures.

**Fix.** Such a duplicate counts. After a retry, the flag is set if the event executed over 500 ms before the first send; the
margin covers clock skew. A number that is known to be new is never flagged that way.

**Cost.** An identical repeat within that margin that needs a retry, or one in flight together with the original, can still
lack the flag: the executed record does not name its request.

**Test.** `resubmission_is_flagged_after_a_retry_and_with_two_signatures` in `qcx-client/tests/scripted/submissions.rs`.
`equal_events_in_flight_are_one_order_and_only_a_proven_repeat_is_flagged` shows the rest, which is now the definition: `true` is proven, and `false` means not known.

**Why no client can fix the rest.** Take two runs in which programs P and Q send the same event, and the nodes lose one request: P's in the first run, and Q's in the second. The record holds
only the event, so P receives equal leaves in both. The headers differ in digests of requests, which P cannot open, because it does not get the batch's other requests. The flag must be true in one run and
false in the other. Only a record that names its request would separate them, and every released client would stall at each such record.
