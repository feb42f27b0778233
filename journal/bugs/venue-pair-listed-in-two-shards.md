# Two pending proposals listed one name in two shards

**Found** by a model-run test of the venue's controls. An order that was repeated with its `--id` then executed in the second shard too.

**Cause.** Other shards were checked only at the proposal.

**Fix.** `qcx submit` checks them again.

**Cost.** No new name is listed while any shard is unavailable. Two submissions at the same moment both pass the check, as [registrations](venue-account-number-gets-two-owners.md) do.

**Still open.** A program can submit approved listings without the check, and a shard does not know the names that another has listed. Its input is the same whether or not the other listing exists, so no rule of one shard can refuse only the second.
No funds reach another owner: an order signs its shard and pair ID, and trades against that shard's escrow.

**Tests.** `pending_proposals_do_not_list_one_name_in_two_shards` and `known_issue_shards_accept_different_pairs_of_one_name`.
