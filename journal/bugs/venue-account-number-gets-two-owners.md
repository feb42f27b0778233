Superseded by [the account registry](../account-registry.md).

# One account number got two owners (K4)

**Found** by a model-run test of the venue's controls. Account 7 was onboarded with one key in shard 0 and another in shard 1.

**Cause.** A shard knows only its own accounts, and no command compared shards.

**Fix.** Before a registration, `qcx submit` reads the number's owner in every shard, with the new query `owner_keys`. One read per account and shard would have been 3.2 million reads for the largest onboarding.

If two owners arise anyway, funds no longer pass between them. The second owner could authorize the first one's key and so receive its transfers; the check before a debit now compares the owner keys.
A deposit that names no owner is refused if two shards answer with different ones, and `qcx deposit --owner-key` makes the shard enforce the recipient.

**Cost.** No new account is registered while any shard is unavailable. A deposit without a key reads every shard, [which costs availability](venue-deposit-skips-unavailable-owner.md).
An account that has different owner keys on purpose cannot transfer between those shards.

**Still open.** Two conflicting files that are submitted at the same moment both pass the read, and a program can send approvals without it. The custodians must have approved both keys.

**No fix exists without a new mechanism.** Let A register an unused number with one key in shard 0, and let B register it with another key in shard 1, of another group. Each has the custodians' approvals.

1. The product requires that A succeeds if it runs alone, and likewise B: an account can be opened in any shard, without an account elsewhere.
2. A shard's outcome is a function of the genesis and its own ordered requests. No request of A reaches shard 1, and none of B reaches shard 0.
3. Now run both, and delay each registration in the network until both have been sent. Up to then nothing was written, and a read changes no account, so each submitter has seen exactly what it saw alone.
4. Each shard then receives the input of the run in which its submitter was alone, and accepts.

This covers every engine rule and every check that a submitter can make by reading. A second read afterwards would only detect the two owners, which deposits and transfers already do.
So a fix must give up a premise. Without 1, a number has a home shard, and other shards demand its receipt: a new action and rules version, which refuses the registrations of all existing programs.
Without 2, shards wait for each other, against their independence. Without 3, a submitter first writes something that the other can see. Only an approved event can do that, which is the attempt below,
and the engine cannot enforce it, by the same four steps for a program that omits it.

**Failed attempt.** Every proposal also registered its accounts in shard 0, and `qcx submit` sent that first and then read the owners again. None of 20 races then gave two owners. It was dropped: accounts
appear in a shard that nobody chose, a file of one registration becomes an array, and three tests of the command line failed. Shard 0 would also become every account's home shard, so that its stall
would block new IDs at every gateway. A program that sends approvals itself would still bypass it.

**Tests.** `taken_account_number_gets_no_deposit_and_no_second_owner`, `number_with_two_owners_gets_no_transfer_and_no_deposit_without_a_key` and `known_issue_shards_accept_different_owners_of_one_number`.
