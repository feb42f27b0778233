# The `set-owner-key` of 0.2.0 applies in only some shards under rules version 4 (open)

**Found** by a review, and reproduced with the released program on an upgraded venue. The shard that had the account answered `superseded`, the other registered the new key, and the command exited with 3.

**Cause.** That release cannot sign [`existing_account`](venue-registration-without-time-supersedes-nothing.md).

**Why no shard can fix it.** Without the condition, the event has only the proposer's clock. A replacement for an existing account then has the same bytes as one that a fast clock proposed while the number was unused,
and the second must not take a later customer's account. A shard also has no time for its earlier registrations.

**Failed attempt.** The shard stored each registration's consensus time, and applied a replacement without the condition if it was proposed later. Both shards then agreed.
But a key that was proposed for an unused number, with a clock that was 60 s fast, took a later customer's account:
`owner_key_from_a_fast_clock_does_not_take_a_later_registration_without_a_time` failed. That is worse than a reported rejection, so it was undone, and there is no cost.

**Effect.** The failure is reported. The current `qcx account set-owner-key` then applied in both shards. Until then, [no transfer or unnamed deposit](venue-account-number-gets-two-owners.md) is sent for the account.

**Test.** None. The programs of that release are no longer supported.
