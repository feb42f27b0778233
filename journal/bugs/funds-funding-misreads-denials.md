# Funding took a denial for an empty shard or an unknown outcome

**Found** by model-run tests of keys. A grant got `insufficient_escrow` although the custodians had deposited enough in a further shard. A local key got "unknown" on every repetition. A grant without `trade` moved funds and then got `Unauthorized`.

**Cause.** A shard that denied a read counted as empty, every error became `FundingIncomplete`, and nothing checked the scopes before a debit.

**Fix.** Funding checks the trade scope first, and the transfer scope of the destination and of every source before the first debit. If the usable shards cannot pay, it enters those that denied the read. A remaining denial fails the call, unless the shard has another owner. Only a denial after a debit is reported as incomplete. Totals enter such a shard too. A plain order does not.

**Cost.** A key that may not use all of the account's shards gets `Unauthorized` instead of `insufficient_escrow` for an order that its shards cannot pay. A key without `read` gets it for every funded order.

**Test.** `grant_reaches_a_later_registration_and_a_denied_shard_is_not_empty`, `missing_scope_is_final_and_moves_nothing`.
