# Different replacements of one owner key blocked all grants and revocations

**Found** by three model-run tests. One ran `set-owner-key` for shard 0 and then for shard 1, and one renewed a half-executed proposal under its ID. The third replaced the key while shard 0 was still under rules version 4.
Both shards had the same owner, yet shard 1 answered every entry with `wrong_owner`, so `api-key add` and `revoke` failed at each repetition.

**Cause.** A proof had to name exactly the shard's last replacement.

**Fix.** Under rules version 6, a later change in the registry suffices, and otherwise the owner's entry ends the difference without adding a grant. See [owner replacements](../owner-replacements.md).
Before version 6, one proposal for all shards repairs such an account.

**Tests.** `no_proof_restores_a_key_after_a_replacement_and_the_owner_can_always_grant_again` and `replacement_that_only_the_registry_executed_under_rules_version_4_blocks_no_grant`.
