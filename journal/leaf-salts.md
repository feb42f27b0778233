# Salts in the result tree

## Problem

A proof has the hash of the neighboring leaf, and a leaf has little entropy. A market update gives most fields of the order's account leaf, so a key without an account
found the account and the order ID, or a bracket's stop price, in about a second. Reading the code shows two more channels of the same kind:

- `Header::state_root` hashes balances and orders. Whoever can guess the state of a small group follows it order by order.
- Account leaves are sorted by the accounts' order of registration, and leaves of skipped events by account ID. The indexes of an attacker's own leaves bracket another's account.

## Design

All of it applies from rules version 6, per shard (`Capability::LeafSalts`).

1. **The secret.** A shard has a 32-byte `SaltSecret` in its snapshot, which starts at zero. For each request part that executes an event, it adds the request's digest, as four
   wrapping 64-bit integers. The request that activates version 6 counts. A digest covers the request's signature.
2. **The salt is a leaf of its own.** Each leaf is at an even index, and is followed by a **salt leaf**: `0x7f`, and the first 16 bytes of `hash("qcx/1/leaf-salt", secret ‖ leaf hash)`,
   with the secret at the end of the shard's batch. Nobody receives that leaf. Its hash is the first sibling of the proof.
   If a shard under earlier rules leaves the count odd, a salt leaf of zeros restores the alignment.
3. **The order is random.** A **run** is the feed leaves of one account, or the leaves of the skipped events of one account and key. In a shard's batch, the feed runs come first, then the other runs, then the market leaves.
   Runs of one kind are sorted by the next 8 bytes of the hash that gave their first salt.
4. **The state root** has `hash("qcx/1/state-salt", secret ‖ markets hash)` in the position of the markets hash.

No format of a client changes. A receipt, a `TransferProof`, an `EntryProof` and a compact batch have one more level, so released verifiers, gateways and shards accept them.
History records and the pending outputs of a checkpoint store salt leaves like any other. Only programs that read whole batches must skip them, and those need the release for version 6 anyway.

## Argument

BLAKE3 is modeled as a random oracle. An outsider is anyone without a node, a follower, a backup or the archive, which all have every request in the clear.

**All replicas agree.** The secret is a function of the executed requests, and not of their division into batches. It is part of the snapshot, so a restart, a restore, a follower, an audit and the mirror of a move have it.
The state root covers it, so a replica with another value stops at its next header.

**An outsider does not know the secret.** Computing a request's digest needs its signature, which only the signer and the operators have. The sum is unknown if one summand is.
Adding known digests shifts it by a known amount and cancels nothing, so it does not matter how much of a batch, or of the history, the attacker sent. Nothing depends on sealing.
The secret is only ever hashed, under fixed keys, so related values are harmless.

One summand is always unknown. A leaf of an account follows a request that its key or a custodian signed in that shard, or else a registration before the activation, whose request is a summand too.
The exception is the administrator who submitted the activation, until anybody else's event executes in the shard.

**A proof gives nothing away.** The first sibling of a leaf is the hash of its own salt leaf. Every other sibling is a node above a whole pair, or `Digest::ZERO`. Testing a guess for a leaf in that pair needs its salt, and so the secret
or 2¹²⁸ attempts. Salts that an attacker holds are oracle outputs for other inputs: equal salts need equal leaves. So a published receipt, or the proof of a transfer, opens only its own leaf. A multi-proof has a subset of the same hashes.

**Soundness is unchanged.** A salt leaf is hashed like any leaf, and `0x7f` starts no `Leaf`, so it cannot stand for an update.

**What stays visible.** The index and the depth of a proof bound the number of leaves in the batch, and so the number of accounts with results. Leaves from before the activation stay guessable for whoever has kept their neighbors' proofs.
A former operator knows the secret until the shard executes a request that it has not seen.

## Review

A model-run review attacked this design with an attacker-sent batch, known summands, related secrets, repeated salts and the activation, and found no break. It asked for these checks of the code.

| Question | Answer |
| --- | --- |
| Does an outsider get another's request digest? | No. It is in `Skipped` records, which go only to the signing key and are not indexed, and in `Refused`, which answers the sender. The header has only a hash of all digests. |
| Is the digest equal everywhere? | It is the one in `requests_digest`, and that of the sealed bytes also after opening. Of a request and its copy for a move, only the one that executes counts. |
| Do the limits of released verifiers hold? | They accept 32 levels, which is 2³¹ salted leaves. Their limits per message count only delivered leaves, and `MAX_PROOF_BYTES` covers 32 siblings. |
| Do clients need adjacent indexes? | No. They use an index to drop repetitions, and index 0 to rule out an earlier leaf of the same event. The leaves of a feed stay in order. |
| Do exports keep the execution order? | They sort by sequence number, and history is indexed by key. |
| Can a salt repeat? | A batch of only skipped events keeps the secret, so a request that is skipped twice alike has the same pair of hashes twice. That shows a repetition, and nothing of its content. |

Both scripts of the find then recovered nothing. The command line of 0.4.0 traded, transferred and verified receipts on a venue that had activated version 6.

## Cost

These are counts. A leaf holds all events of one account in a shard's batch, so there are at most as many account leaves as events and fills.

| For each leaf | Before | Added |
| --- | --- | --- |
| BLAKE3 compressions in execution, for about 100 bytes | 3, of which 1 is serial | 3, of which 1 is serial: the salt, its hash and their parent |
| Bytes of a proof, also in a compact batch | | 32, and one compression for the verifier |
| Bytes of history | | 18. A stored group has up to 32 leaves instead of 16, so it has as many paths as before. |

A request costs four additions, and a shard's batch one compression and a sort of its runs. Only the additions are on the matching thread.

## Options that were rejected

| Option | Reason |
| --- | --- |
| A salt field in the leaf | It halves the added bytes, but changes receipts, both proofs inside events, every client and every verifier. Standalone leaves would need new actions. |
| A secret from the block or its certificate | Replicas can hold different certificates, the header publishes the block's digest, and a move's mirror has neither. |
| A secret from the batch's own requests | An attacker can send all of them, and then guess the maker's leaf. |
| A key that the operators share | It needs a distribution to followers and auditors, and a rotation. Unsealed venues have none. |
| A hash chain instead of the sum | One serial compression per request on the matching thread, for no gain. |
| Salts derived from the leaf's index | A batch without a request keeps the secret, so a salt could repeat for another reader. |
