Superseded by [the account registry](../account-registry.md).

# A deposit did not compare the owner in a shard that does not answer (open for onboardings)

**Found** by a review of [the owner check](venue-account-number-gets-two-owners.md), and reproduced. The deposit named no key, and went to the number's owner in the approved shard, although another shard had another owner.

**Cause.** The check skipped a shard after a twentieth of `--timeout`.

**Fix.** A new single deposit without a key is sent only if every shard answers. With `--owner-key`, the shard itself enforces the recipient, so no other shard is needed.

**Cost.** While any shard is unavailable, such a deposit fails after `--timeout`, and must be submitted again later or approved with `--owner-key`. The repetition of an executed one returns its outcome after that wait.

**Still open.** A file of several events skips the shard as before. Its rows cannot name the key of a registered account, and its shards are promised to proceed independently.

**Failed attempt.** Files required every shard's answer too. That closed the gap, but one shard's outage then [stopped the whole file](clients-submit-waits-for-all-shards.md), and
`unavailable_shard_delays_no_deposit_of_a_listed_asset_in_another_shard` failed. It was undone.
The command receives the same answers whichever owner the unavailable shard has, so no check can satisfy both tests.

**Tests.** `deposit_needs_an_owner_key_while_another_shard_is_unavailable` and `known_issue_onboarding_does_not_compare_the_owner_in_an_unavailable_shard`.
