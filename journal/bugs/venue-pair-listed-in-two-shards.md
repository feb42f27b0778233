Superseded by [name shards](../pair-name-shards.md).

# Two pending proposals listed one name in two shards

**Found** by a model-run test of the venue's controls. An order that was repeated with its `--id` then executed in the second shard too.

**Cause.** Other shards were checked only at the proposal.

**Fix.** `qcx submit` checks them again. If two listings arise anyway, clients used whichever shard answered first. Now the SDKs and `qcx` read every shard at their first use of a name that the genesis lacks,
and they and the gateway refuse a name that they have seen in two. `qcx admin delist --shard` reaches each listing. A genesis name means its genesis shard for every client, as before.

**Cost.** No new name is listed while any shard is unavailable. Two submissions at the same moment both pass the check, as [registrations](venue-account-number-gets-two-owners.md) do.
While a shard is unavailable, that first use waits 1 s, and so does every `qcx` command for such a pair. In Python, the account's later calls in the pair's shard wait with a trading call.
A name stays refused after a delisting, because a repeated order could otherwise execute in the other shard. The gateway's mass cancel of all pairs omits it, and fails if an order is open there.

**Still open.** A program can submit approved listings without the check, and a shard does not know the names that another has listed. The [proof for registrations](venue-account-number-gets-two-owners.md) holds with a name in place of the number:
each listing must succeed alone, and neither its shard nor its submitter can tell the race from that run.
No funds reach another owner: an order signs its shard and pair ID, and trades against that shard's escrow.

A client still uses one listing if the other's shard does not answer within 1 s, for which only the SDKs log a warning, or if the other is listed after its first use. A running gateway learns of it with its next poll of that shard.

**Failed attempt.** `find_pair` required every shard's answer. The name was then refused during an outage too, but so was every pair that was listed after genesis, including its cancellations:
`unavailable_shard_blocks_no_revocation_and_no_other_pair` failed. It was undone. A client receives the same answers whatever an unavailable shard lists, so it cannot refuse only the duplicate.

**Tests.** `pending_proposals_do_not_list_one_name_in_two_shards`, `name_in_two_shards_is_refused_and_each_listing_can_be_delisted`, `test_name_in_two_shards_is_refused`,
`known_issue_shards_accept_different_pairs_of_one_name` and `known_issue_name_in_two_shards_resolves_while_one_is_unavailable`. The gateway's refusal is in `pair_names.test.js`.
