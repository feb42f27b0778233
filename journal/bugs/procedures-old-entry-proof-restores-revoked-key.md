# An old entry proof restored a key that a replacement had revoked

**Found** on paper when entries were designed, and shown by a model-run test of the upgrade from 0.3.0. Shard 0 had the new rules and shard 1 did not. A granted key stored a proof, and the custodians replaced the owner key by itself.
After the activation of shard 1, the revoked key entered it and traded.

**Cause.** Rules version 4 records no replacement, so the shard accepted any proof with the same owner key.

**Fix.** An activation of version 6 from below 5 assumes that the owner key's last change was a replacement. [Owner replacements](../owner-replacements.md) has the rules and what is left.

**Cost.** If such a shard registered the account later than shard 0, its first entry must come from the owner. `api-key add` makes it.

**Test.** `no_proof_restores_a_key_after_a_replacement_and_the_owner_can_always_grant_again`.
