# Review of sealing in the replica

The reviewer wrote the keys and the SDK's side, and none of the request forms, the verdict rule or the ordering stage's part. The review read that code at four stages, and wrote the model check and the adversaries against it.

## Found and fixed

| finding | how it showed | fix |
| --- | --- | --- |
| **Replay under other padding.** The signature did not cover the ciphertext's size. | Reading | The size is signed. |
| **A fork by one peer.** A key was accepted if it matched the replica's own tag. A colluding client can make that the tag of a false key, which the Byzantine peer then supplies: as a served request, or as a share that combines with an honest objection, which is encoded as zero. | Reading, and then the model's first run | Two peers must vouch for the tag. |
| **A fork through an adopted void form.** A header does not distinguish a void request with a key from one without. So an honest replica can store the Byzantine operator's form, and serve it later. Its key counted as vouching. | Reading, after the model had passed. It had assumed that an honest peer serves only forms that it computed. | The reviewer's fix let such a key lead only to void. The author saw that a stall remained, and removed the form. |

Both forks are the second row of the design's own table of attacks, which its abstract model had checked. They came back through the encoding and through catch-up, which that model did not have.
The lesson is to run the model on the real code, and to give honest peers every state that they can *adopt*, not only those that they compute.

## The model

`model_check/verdicts.rs` tries each Byzantine seat and each honest recipient. The key and the tag of each seat are true or false, with and without key checks. The operator sends one of ten shares, including those that yield
the false key with either honest peer's share or objection, and one of six forms. Each honest peer has sent its shares, its form, both or neither. In 5,898,240 cases, no verdict is wrong and none is missing once the honest peers
have reported. It also checks that the operator gets two shares exactly if the request is eligible.

It is not a cryptographic proof. It has one request, one epoch and one block. `VerdictProof` and the adoption of two equal reports are covered only by reading, unit tests and the simulator.

Seven planted bugs in the rule, in eligibility and in the key checks each fail the model or the adversary that was written for them.

## Checked without a finding

- Shares leave only after a durable order vote for that very block, or after its commit. A worker job that finishes early sends nothing until then.
- Eligibility uses the QC's epoch and the horizon after the block. One block cannot have QCs of two epochs, because an honest replica votes once in a view.
- A pair key goes only to the seat that it belongs to, and only for an epoch after which that seat has changed.
- An opened or void form from a client is refused, and one from a peer's fetch or a recovered log returns to its sealed form before it enters the pool.
- The masks of `requests_digest` give the six combinations of signature and seal distinct values, so a `VerdictProof` cannot trade one for another.
- A shared login signs each node's challenge at that node's index, so it cannot be relayed to obtain the missing subkey.
- Validly signed variants of a request are anonymous at the frontend. They use neither the account's tokens nor its deferred verifications.

## Accepted

- Five scripted tests of slow links and denials stay unsealed, because their links are sized for unsealed bytes. Two of them have sealed variants.
- A data directory now holds a secret, the sealing seed. `qcx backup` copies only the groups' files.
- During an announced move, the waiting group can open an order's copy before the source group has sequenced the original. An answer wins only if the source has refused the original, or received it a whole commit later.
  It takes an administrator's announcement and two nodes' notices, so no operator can start it.
- `GetSubkeys` has no rate limit, like `Ping`. It costs three hashes, and needs a login.
