# A repeated `api-key add --id` restored a revoked key

**Found** by a model-run test of keys. The repetition printed "The ID has executed before", and the revoked key then withdrew 500 USD in a shard that the account had entered since. A model-run record also found that an interrupted `api-key revoke` printed no ID, and that its repetition failed with "is not an API key".

**Cause.** The command was a `SetKey` under the ID in every shard that the account had at that time, plus a `GrantKey` under a new number in each run. Without `--id`, each shard's event had its own ID.

**Fix.** `add` is one `GrantKey` under the ID. The other shards follow by entries, which copy the current keys. A command has one ID in all shards, and prints it when it is pending. The per-shard path remains for revocations, for rules before version 5 and for an account that shard 0 lacks. There, a repetition reaches no further shard if the key has changed in a shard that has executed the ID.
A completed `revoke --id` then sends the revocation once more to each of the account's shards, under an ID of the high zone that `--id` determines. A repetition that finds this marker in any shard changes no key
(`repeated_revocation_spares_a_shard_that_the_account_has_joined_since`). At first it only used its own ID in the shards that lacked the key, which missed a shard that the account joined later.
Comparing the times of the revocation and the addition would compare the clocks of two groups, and could leave a key valid. A missing marker only revokes again.

**Cost.** `add` needs shard 0, and makes two entries in each shard: the first entry after a separate owner replacement installs no grant.

**Test.** `repeated_change_reaches_no_shard_that_was_entered_since`, and the seeded `key_has_the_scopes_of_its_last_command_whatever_is_repeated`.
