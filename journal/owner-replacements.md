# Entries after a replacement of the owner key

## Problem

`set_owner_key` revokes all API keys, even if it keeps the owner key. An entry proof from before it must not bring one back. Rules version 5 required the proof to name the shard's own last replacement, which failed both ways:

- A shard under version 4 recorded no replacement, so [an old proof restored a revoked key](bugs/procedures-old-entry-proof-restores-revoked-key.md).
- With two proposals for the same key, or a registry under version 4, [no entry ever succeeded again](bugs/funds-owner-replacement-blocks-key-changes.md).

## Options

| option | result |
| --- | --- |
| Compare the proposal times alone | Under version 4, a registration looks like a replacement, and custodians often register an account in a second shard later than in the first. All such accounts would be blocked. |
| Compare the proof's header time with the replacement's | Approvals take days, so a proof from between the proposal and its execution passes. The execution time is not stored, and the groups have separate clocks. |
| Refuse `--shard` | A shard that missed a proposal would cost the account its orders in all shards a second time, and the protocol would still allow it. |
| Let the owner's signature override the difference | An entry that the owner sent just before the replacement would carry the revoked grants in. |
| **Let the owner's entry end the difference, and add no grant** (chosen) | It needs no clock and no new state. |

## Rules of version 6

Let R be the `proposed_at` of the shard's last replacement.

1. An activation from a version below 5 sets R to the time of the owner key's last change, because that may have been a replacement.
2. A proof is current if it names R, or if the registry's last change of the owner key was proposed at R or later.
3. Any other proof is accepted only from the owner. It removes and narrows grants but adds none, becomes the last entry, and sets R to the registry's value.

**Safety.** Under rule 2, the registry has executed that replacement or would reject it as superseded, so the replacement revokes none of the proof's grants. The registry limits its time to its own clock, which can only send a proof to rule 3.
After rule 3, a later proof adds only grants whose version follows the owner's proof, which are decisions of the owner after that proof. If the owner presents an old proof on purpose, it could as well add those keys directly.

**Liveness.** The owner's entry never depends on R, so a revocation always completes. A grant is valid in the shard if an entry of the owner precedes it, and `api-key add` makes one.

**From version 4 to 5,** a shard has lost the information. Only a proof from the time when shard 0 had version 5 and that shard did not is affected, and any later entry invalidates it.
Under version 6, on a venue that began before version 5, the first entry therefore needs a proof from the last minute if the shard's owner key changed later than the registry's. A client's proof is seconds old.
Applying rule 1 at the activation of version 6 instead would stop every grant from entering a shard in which the custodians registered the account later.

**Left.** The proof still works under version 5, whose results are released, and during its first minute.
