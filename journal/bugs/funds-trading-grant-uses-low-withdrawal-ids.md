# A trading grant used up the low IDs of withdrawals

**Found** by a model-run test of grants. The key debited 0.01 USD towards a shard that lacked the account, and returned that transfer under the IDs 1 to 20. The owner's later withdrawal under ID 1 was a conflict.

**Cause.** Where the account is unregistered, any key may sign a return, a return succeeds repeatedly, and its number was not restricted. An entry, the only other event that an unknown key can sign, already needed the clock zone.

**Fix.** Under rules version 6, such a return needs the clock zone or above too. Clients have always numbered returns from the clock.

**Not built.** Frontends could refuse low returns before version 6, but they do not know in which shards an account is registered, and see no sealed request's numbers.

**Tests.** `return_to_an_unregistered_account_leaves_the_low_numbers_from_rules_version_6`, and the random transfers against the reference matcher.
