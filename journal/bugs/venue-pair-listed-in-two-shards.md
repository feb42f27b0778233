# Two pending proposals listed one name in two shards

**Found** by a model-run test of the venue's controls. An order that was repeated with its `--id` then executed in the second shard too.

**Cause.** Other shards were checked only at the proposal.

**Fix.** `qcx submit` checks them again.

**Cost.** No new name is listed while any shard is unavailable. Two submissions at the same moment both pass the check, as [registrations](venue-account-number-gets-two-owners.md) do.

**Still open.** A program can submit approved listings without the check, and a shard does not know the names that another has listed.

**Tests.** `pending_proposals_do_not_list_one_name_in_two_shards` and `known_issue_shards_accept_different_pairs_of_one_name`.
