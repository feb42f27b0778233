# A revoked key's feed continued beside the owner's

**Found** by a model-run test of the clients. One client had opened the feed with both keys.

**Cause.** The subscribers of a feed share one subscription, which checked only the first one's key.

**Fix.** The subscription changes to the next key about every 5 s, unless it has a lookup pending. Without that exception, a model-run test found that a feed on a slow link never caught up,
because each change discarded the reply in transit.

**Cost.** Three lookups at each change, only for a feed with several keys. The notice takes one such interval per key.

**Tests.** `revoked_key_loses_a_feed_that_it_shares_with_the_owner`. `shared_feed_keeps_its_key_until_it_has_caught_up` checks the exception in the worker, without a network.
`known_issue_revoked_key_receives_updates_of_a_shared_feed` shows that updates still arrive before the notice.
