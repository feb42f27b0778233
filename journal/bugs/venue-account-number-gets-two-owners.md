# One account number got two owners (K4)

**Found** by a model-run test of the venue's controls. Account 7 was onboarded with one key in shard 0 and another in shard 1.

**Cause.** A shard knows only its own accounts, and no command compared shards.

**Fix.** Before a registration, `qcx submit` reads the number's owner in every shard, with the new query `owner_keys`. One read per account and shard would have been 3.2 million reads for the largest onboarding.

If two owners arise anyway, funds no longer pass between them. The second owner could authorize the first one's key and so receive its transfers; the check before a debit now compares the owner keys.
A deposit that names no owner is refused if two shards answer with different ones, and `qcx deposit --owner-key` makes the shard enforce the recipient.

**Cost.** No new account is registered while any shard is unavailable. A deposit without a key reads every shard, [which costs availability](venue-deposit-skips-unavailable-owner.md).
An account that has different owner keys on purpose cannot transfer between those shards.

**Still open.** Two conflicting files that are submitted at the same moment both pass the read, and a program can send approvals without it. The custodians must have approved both keys.
A shard has the same input whether or not another has registered the number, and must accept the registration if none has. So no rule of one shard can close this.
It needs a home shard per number whose receipt every registration carries. That would refuse the registrations of all existing programs and need a migration of existing accounts; it was not built.

**Failed attempt.** Every proposal also registered its accounts in shard 0, and `qcx submit` sent that first and then read the owners again. None of 20 races then gave two owners. It was dropped: accounts
appear in a shard that nobody chose, a file of one registration becomes an array, and three tests of the command line failed. Shard 0 would also become every account's home shard, so that its stall
would block new IDs at every gateway. A program that sends approvals itself would still bypass it.

**Tests.** `taken_account_number_gets_no_deposit_and_no_second_owner`, `number_with_two_owners_gets_no_transfer_and_no_deposit_without_a_key` and `known_issue_shards_accept_different_owners_of_one_number`.
