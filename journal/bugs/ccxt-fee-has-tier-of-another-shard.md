# CCXT reported the fee tier of another shard

**Found** by reading [the earlier fix](ccxt-fee-omits-tier-before-entry.md).

**Cause.** A shard refuses the query until it has the account's keys, so the class guessed.

**Fix.** `GET /account?enter=true` enters the shard first, as a funded order would. If the key cannot, the fees are `None`.

**Options.** Letting any key read the tier of an unregistered account would publish nearly every tier.

**Cost.** Two events, once for each shard.

**Test.** `test_fee_of_an_unentered_shard_ignores_the_tier_of_another`.
