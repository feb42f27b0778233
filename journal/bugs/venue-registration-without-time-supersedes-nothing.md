# An unused `set-owner-key` took an account that was registered without a time

**Found** by a review of [an earlier fix](venue-earlier-registration-supersedes-key-replacement.md). Files of 0.2.0, `qcx load` and programs register accounts without `proposed_at`.

**Cause.** Two histories looked alike to the shard: a stale key for an unused number followed by a new customer, and the replacement of a stolen key preceded by that key's pending registration
in a second shard. The first must be rejected and the second applied.

**Fix.** They differ in whether the account existed when the key was proposed, so the approvers now sign that, as the condition `existing_account`. `qcx account set-owner-key` adds it if any shard
has the account. Under rules version 4, a registration without a time supersedes every replacement that lacks it. This needs no new state, and so also protects accounts from before the activation.

**Failed attempt.** Counting such a registration from its execution let the thief supersede the replacement.

**Cost.** A new rules version, genesis format and peer protocol, so all operators upgrade together. For such an account, a program must add the condition, and an older file must be proposed again.
The command fails if a shard is unavailable and no other has the account. It first omitted the condition then, and a model-run test had that proposal rejected after its approvals.

**Tests.** `registration_supersedes_only_the_owner_keys_that_were_proposed_before`, `activation_of_rules_version_4_protects_earlier_registrations_without_a_time` and
`registration_without_a_time_supersedes_only_keys_for_an_unused_number`.
