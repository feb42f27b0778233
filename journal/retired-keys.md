# Retired keys, approvals and the fill limit

The [safety review](safety-review.md) found by reading that three leaked keys of a past committee, with one
lying current operator, could deceive a replica on an empty disk, a client's lookup and a custodian.

## Height bounds are not enough

The first idea was to let a later committee bound the heights of an epoch. The SDK already did. It does not
help a custodian: a forger picks a height inside the epoch, and a sequence number that was never paid.
Only a current operator can vouch for old history. So a certificate proves itself only while its committee
shares three seats with the current one. Any quorum then has two current signers, and one is honest.

| verifier | for older certificates | rejected by reasoning |
| --- | --- | --- |
| backfill | Follows `Header::parent` down from its own batch or checkpoint, and keeps every 256th digest. The peer reads such a batch up to three times. | Backfilling downwards: segments and index runs grow upwards. A second peer's confirmation: one surviving copy must suffice. |
| ordering | Ignores the QC or TC. Each epoch begins with a checkpoint, so the blocks are not needed. | Two peers for each chain reply: it doubles catch-up, and needs state for each block. |
| SDK lookup | Needs the same header from two operators. | Following parents: a lookup can be millions of headers deep. |
| custodian | Looks up the debit with its own key. `--offline` refuses retired signers. | A new lookup of headers: more protocol for the same answer. |

Ignoring old QCs unconditionally would stall a group in which two seats change before any block commits,
because its highest QC is then that old. So the rule starts from the epoch that two peers report as committed.

What remains is inherent: a verifier with an outdated committee and no honest connection cannot tell
retired keys from current ones. `qcx verify` nevertheless reported `has_current_signers: true`. It now reports
null offline and names the epoch that it knows, and `--online` asks the nodes.

## Approvals

An approval signs an expiry. The engine checks it after deduplication. Checked before, the resubmission of
an executed deposit would be reported as unauthorized, and a custodian could deposit again under a new number.

Approvals do not cover `after`, so their holder chooses the order. Deposits commute, and a listing or a deposit
that comes too early is rejected. But a delayed fee change reopened a pair that had been halted meanwhile.
Signing `after` would not prevent that, because the halt did not exist when the fee change was approved.
So `set_rules` names the rules that it replaces.

## The fill limit

An order stopped after 250,000 fills and cancelled its remainder, which looked like a normal outcome and
broke the rule that `gtc` rests. An outcome is one record in one frame, so no limit at all needs outcomes that
span leaves, in every verifier. The order is now rejected with its own reason, so every accepted order
follows the rules. The check reads the book only if both the quantity and the shard's order slots exceed the limit.
