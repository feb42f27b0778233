# Shard 0 registers accounts, and a deposit names its owner

## Problem

A shard sees only its own accounts. `qcx submit` read the other shards before a registration, which cannot order two proposals:
with release 0.3.0, three simultaneous `qcx submit` commands for one number, in three shards of a loaded local cluster, had several winners in 10 of 20 races.
A deposit named only the number, so it could then reach either owner.

Each earlier fix had added a read, and each read had its own hole. An onboarding skipped shards that were slow. A true repetition got "unknown" once the owner key was replaced.
The check of ID ranges could not see a plain `qcx deposit --id`, which then exited with 0 and credited nothing.

## Options

| option | result |
| --- | --- |
| More reads before sending | Cannot work: [nothing is written before the race is decided](bugs/venue-account-number-gets-two-owners.md). |
| Other shards verify the receipt of a registry | The only option that shards enforce. It is a second kind of cross-shard proof, with cases for retired signers, moves and recoveries. Not built. |
| Derive the number from the first key | It covers neither existing accounts nor replaced keys. |
| **Register in shard 0 first, and sign the owner into each deposit** | Chosen. The same race had several winners in 0 of 20. |

The last had been tried and dropped, mainly because shard 0 would have become every account's home shard at the gateway. The gateway no longer has home shards.

## Design

- A proposal that registers an account elsewhere gets one more event, for shard 0. `qcx submit` sends it first, **reads the owner again**, and continues only for that key.
  The event's outcome would not do: it may be an old one, from before a replacement of the key.
- That event takes its ID from the clock, also with `--id`, because IDs are per shard and the user may choose the same one in shard 0. It is not reported, so a single registration keeps its output and its `--receipt FILE`.
- Every deposit has `Condition::OwnerKey`. The default is the key in shard 0, not the one in the deposit's shard, which may be the second owner's. Sending a deposit needs no read at all.
- A proposer has no custodian key, so owner keys became public, through `Query::AccountOwners`. A public key grants nothing, because a login proves possession. It does show which numbers share an owner.
- Consecutive IDs come only from the clock. `--id` names exactly one ID, so no command uses an ID that its caller did not name. A file is repeated with `qcx submit` and renewed with `--renew`.

Shard 0 now has every account and its current key. An account can therefore [enter a further shard](one-balance.md) by a proof from shard 0.

## What went wrong on the way

- Counting `already_registered` as a success whenever the key matches looked natural, because a user cannot know that shard 0 has the account already. But that rejection is what keeps a second
  `qcx onboard` of the same rows from depositing twice. It is a success only for a registration on which no deposit depends.
- `set-owner-key --shard 2` for an unused number first got an extra event in shard 0 only. If that replaced a concurrent registration, the other proposal's shard would keep the loser. It now goes to all shards.
- Removing the key from `Query::OwnerKeys` in place changed bytes that released programs send. The keyless read is a new variant.

## Cost and limits

A new account, and a deposit without `--owner-key`, need shard 0. Before, both needed every shard. A number that shard 0 lacks still needs every shard, because earlier releases did not enter accounts there.
A deposit cannot be proposed without a key while its registration is pending or the venue is offline.

No shard enforces the first step. A program that skips it needs the custodians' approvals of two keys, and they can give any account to any key anyway. Deposits stay with their named owner even then.

**Tests.** `crates/qcx/tests/cli/accounts.rs`, and `second_owner_of_a_number_gets_no_deposit_for_the_first`.
