# A grant undid its revocation in one shard, and one shard's `withdraw` reached all funds

**Found** by model-run tests of keys. After an `api-key add` had missed a paused shard, `revoke --shard 1` succeeded, and the key's next funded order restored the key. A trading grant with `withdraw` in a shard that held 1 USD withdrew 1,001 USD.

**Cause.** An entry installs every grant that is newer than the shard's last entry, so a local change holds only if the shard has the latest version. A trading grant can move all funds to any shard.

**Fix.** `prepare_local_change` precedes each change in one shard. It enters the shard if the key is a grant, and refuses to add `withdraw` to a trading grant. The command uses its ID only after that entry. If shard 0 does not answer, a change without `withdraw` is applied under another ID and reported as pending. Revoking first and again after the entry was rejected: the event under the ID would usually be a rejection. The engine still accepts such a `SetKey` from an owner who signs it directly.

**Cost.** A change in one shard reads shard 0, and waits up to a third of the timeout for it. `set_api_key` and `revoke_api_key` are now `async`, so they send nothing until they are polled.

**Test.** `no_entry_undoes_a_change_of_a_grant_in_one_shard_and_none_widens_it`.
