# Sealing in the replica

Every operator used to read every order before its position was final, and one that was near a trader won 46 to 89% of its races. [Sealed orders](../docs/sealing.md) end that.
This file has the replica's side and its safety argument. [The attacks on the design](sealing-attacks.md) and [the cost](sealing-cost.md) have their own.

The constraints were no added message delay, no added fsync, progress with any three replicas, and an audit without a secret.

## Why the client does not deal the shares

The obvious design has the client split a fresh key 2-of-4. A replica then cannot tell a silent Byzantine operator from a client that gave only one honest replica a share. Every verdict rule either lets that
operator choose whether the order executes, lets it stall the group, or drops an order that reached two honest replicas. Threshold ElGamal and batched threshold encryption avoid that, at 30 µs to 13 ms per request.

So the operators derive the key: a replicated pseudorandom function, as in Naor, Pinkas and Reingold, with four master keys of which seat j lacks key j. It is cheap only because there are four seats.

## Where a block is opened

| option | result |
| --- | --- |
| In execution, beside the signature verdicts, with a list of keys in each history record | A new record format, and a decryption step in every reader: audit, export, followers, replay and disaster recovery. Shares would pass two more threads than the vote that they accompany. |
| **In ordering, before a block is delivered** (chosen) | A block without its verdicts is an incomplete block, like one that lacks a request. |

The *opened* and *void* forms of a request are `SignedRequest` values with the sealed form's digest. Parsing an opened form checks its commitment and encrypts it again. So history, backups, the audit
and followers did not change at all, and execution got one condition in its routing. The price is that a form from a peer is only a claim: the pool takes `into_original` of everything.

Shares need the merge of a block before its commit. Cloning the sequencer would copy a tombstone bucket per block, about 700 kB at 250,000 requests/s. A `Preview` copies only the pending requests, and the commit adopts it.
The merge thus moves from after the commit into the order vote's fsync.

## Safety argument

It assumes one Byzantine operator with any clients, keyed BLAKE3 as a pseudorandom function, and the bilinear Diffie-Hellman assumption.

**Eligibility is a function of the chain.** A request is eligible in a block if it names the block's group, has not expired at the block's horizon, has the epoch of the block's QC or the preceding one, that
committee seals, and all four tags and key checks are right. A block ID fixes its ancestors, so its requests and horizon. A block has one epoch (`safety_rules/quorums.rs`). No clock or admission decision enters.

**Secrecy.** An honest replica sends a block's shares only with its durable order vote for that very block, or once the block is committed.

1. Seat d lacks partial key d. One share of it is uniform, because the mask comes from master key d, the group, the block's digest and the request's index. Shares of two blocks or two indexes do not combine.
2. So d needs two honest shares of one block. Either the block is committed, or two honest replicas have order-voted for it. Every later TC then has one of them, so every later certified block extends it (`qcx-consensus/src/safety.rs`).
3. Its requests and their order are then fixed, and any new request is in a later block.
4. A copy with any changed byte outside the tags has a wrong tag d, which all honest replicas see. A copy with a changed tag j is seen by all but seat j, and yields at most one share.
5. Request keys and opened forms are served only for delivered blocks, and only for requests that opened.

An order vote releases no ancestor's shares: two honest replicas can order-vote different descendants of a block that never commits. `Check::Secrecy` tests step 2 in every simulated run.

**Agreement.** Replica i sees all tags but its own. It takes a verdict from one of these:

| source | why it is the one that the bytes determine |
| --- | --- |
| It finds the request ineligible. | Eligibility is a function of the chain. |
| Two peers object, by a zero share or a void form. | One of them is honest. |
| Two peers vouch, by a share or an opened form, and a key matches tag i. | The honest one has checked tag i. A false key would be a second preimage. The commitment then fixes the plaintext, or the request is void. |
| Two peers serve the same form. | One of them is honest. |
| A certified header covers the forms that one peer serves, or its own history has them. | `requests_digest` tells an opened request from a void one. The header must be of a committee that shares three seats with the latest. |

**Termination.** Both honest peers eventually learn of the commit and hold the requests, as before. If tag i is wrong, both object. Otherwise both vouch. `FetchVerdicts` repeats a lost message: a peer answers with its shares,
with the request keys of a block that it has delivered, or with a pointer to its history, which has the header. A restart recomputes all of this from the write-ahead log, which therefore has no new record.

`model_check/verdicts.rs` runs the rule on every combination of defects and reports for one request.

## Committee changes

A block opens requests of its own epoch and the preceding one.

| option | result |
| --- | --- |
| Only its own epoch | Every request in flight is void, and no key can trade until it has new subkeys. |
| The preceding epoch for 10 s | The times are replicated state, so the checkpoint's format changes. |
| **The preceding epoch, without a timer** (chosen) | Only a client that chooses the old epoch is exposed to its keys. Three current seats held them. |

A successor then needs its seat's old master keys, as it does for a committed block that nobody has opened. Each peer sends it their pair key `a·b·G1`. One pairing verifies it, and two give exactly what the predecessor knew.

That needs two surviving keys of the old committee. The first version had nothing else, and `two_changes_without_a_commit_between_them_do_not_stall_the_group` stalled. All four operators rotating in one maintenance
window would have stalled forever, and so would every disaster recovery, which retires three or four keys. So an operator keeps the sealing seed of each of its retired keys, which cannot sign.

| option | result |
| --- | --- |
| Publish the old pair keys in the recovery plan | A plan can be given up after one operator has joined it. The epoch would continue without secrecy. |
| Log each request key before executing | An fsync on the order's path. |
| **Keep the seed** (chosen) | A start stores it in the data directory, because `/etc/qcx` is read-only for the service. That directory is now a secret. A recovery stores it beside the keys. |

One limit is inherent. If two seats pass to *other* operators while a block is unopened, the remaining two must both be running. One old key alone must not be able to decrypt.

## What was wrong

- **One peer's key was accepted if it matched the own tag.** A client can make that tag from a false key, so the Byzantine peer could have forked one replica. The design listed this attack, and the first code
  reintroduced it, because checking a served key against the tag looked like a proof. The model check found it. Catch-up then needed a second source, which is why a reply from history comes with a `VerdictProof`.
- **A second void form kept the request key** of an invalid plaintext, so that a delivered block could still vouch. No header covered that key, and an honest replica could pass on a false one: a fork. Ignoring
  such keys left a stall. The form is gone, and a replica recomputes the shares of a delivered block instead.
- **A block that waited for shares was fetched again,** like one that lacks a request. Shares are late when a link is full, and the fetch kept it full. On links of 300 kB/s, orders took 6.7 s after a partition of 1 s, and 12 MB of
  blocks were fetched instead of 3 MB after a long one. Asking only for the verdicts restored the bound of 2 s in both tests.
- **Replies without requests were turned off** for sealed blocks, because the keys travelled in the requests. `RequestKeys` costs 16 bytes per request instead.

## Not built

**Tag checks at intake.** They would double the hashing, and protect nothing: anyone can already sign a request that has no effect, and a copy that another connection sends is charged to that connection.
