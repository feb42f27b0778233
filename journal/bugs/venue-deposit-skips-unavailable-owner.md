# A deposit does not compare the owner in a shard that does not answer (open)

**Found** by a review of [the owner check](venue-account-number-gets-two-owners.md), and reproduced. The deposit names no key, and goes to the number's owner in the approved shard, although another shard has another owner.

**Cause.** The check skips a shard after a twentieth of `--timeout`.

**Failed attempt.** The deposit required every shard's answer. That closed the gap, but one shard's outage then stopped all deposits without a key, and
`unavailable_shard_delays_no_deposit_of_a_listed_asset_in_another_shard` failed. It was undone, so there is no cost.
The command receives the same answers whichever owner the unavailable shard has, so no check can satisfy both tests. With `--owner-key`, the shard itself enforces the recipient.

**Test.** `known_issue_deposit_does_not_compare_the_owner_in_an_unavailable_shard`.
