# Clients can have an honest operator skipped as leader (K19, open)

**Found** by [a safety review](../safety-review.md#open).

**Cause.** An operator whose log holds many requests that its peers lack, or many invalid signatures, exceeds its relay quota and draws complaints. Accounts can cause both at an honest operator.

**Not fixed.** The peers cannot fix it: they receive the same messages from an honest operator whose clients flood it alone as from a faulty one that owns those accounts.
Without the complaint, the faulty one would delay every view that it leads. The operator could limit its own intake of requests that no peer logs, and verify every signature at intake.
The first needs the peers' logs in admission, and was not tried. The second is `max_deferred_requests = 0`, which leaves the flood.

We removed the complaint and ran the adversaries. `inflate-blocks` then stayed a leader, and pushed 697,600 events through its proposals in 3 s, where the quotas allow 480,000. Two other defence tests failed too.
That harms every trader, so the complaint stays.

We also tried [five limits on deferred verification](byzantine-invalid-signatures-stop-relay.md). The two that kept the operator in the rotation give up deferral under load, and neither stops a flood of valid requests.

**Cost.** None, because nothing was kept.

A skipped operator still votes, logs and signs. The complaint gives way to one about a dead or slow operator, so it keeps no faulty leader in the rotation.

**Test.** `honest_peer_that_two_accounts_flood_is_in_deficit_for_100_seconds`.
