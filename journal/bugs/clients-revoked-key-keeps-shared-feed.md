# A revoked key's feed continued beside the owner's

**Found** by a model-run test of the clients. One client had opened the feed with both keys.

**Cause.** The subscribers of a feed share one subscription, which checked only the first one's key.

**Fix.** The subscription changes to the next key about every 5 s, unless it has a lookup pending. Without that exception, a model-run test found that a feed on a slow link never caught up,
because each change discarded the reply in transit.

Updates still arrived until the revoked key had its turn. A feed now holds back an update that changes its own key or the owner key, and reads whether the key may still read the account.

**Cost.** Three lookups at each change, only for a feed with several keys. One read for each change of a feed's key.

**Tests.** `revoked_key_loses_a_feed_that_it_shares_with_the_owner`. `shared_feed_keeps_its_key_until_it_has_caught_up` checks the exception in the worker, without a network.
`revoked_key_receives_no_update_of_a_shared_feed` covers the updates before the notice.
