# An unused `set-owner-key` took a later customer's account

**Found** by a model-run test of the venue's controls. A replacement for an unused number was approved, a customer then got that number, and the old file took the customer's 5 BTC.

**Cause.** A registration did not count as a change of the owner key.

**Fix.** It does now. The command line signs a registration with its time of proposal, in an `Action::Conditional`. One without that time first counted from its execution, which was [a new bug](venue-earlier-registration-supersedes-key-replacement.md).
Using the execution time for all was the first idea, but then a pending registration of a stolen key could be sent just before the key's replacement, and supersede it.

With only that change, the old file still registered its key in the shards that lacked the customer. `qcx submit` now sends a replacement to such shards last, and only if no shard reports it
superseded. A program that sends the approvals itself can still register the key there, in an empty account: see [two owners](venue-account-number-gets-two-owners.md).

**Tests.** `registration_supersedes_only_the_owner_keys_that_were_proposed_before`, `unused_approvals_do_not_undo_a_registration_or_a_halt_of_a_pair` and
`superseded_owner_key_does_not_register_the_account_in_other_shards`.
