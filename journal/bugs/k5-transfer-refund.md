# A transfer could stay in neither shard

**Found** in the project's own limits, and shown on real nodes by a model-run test of the clients: 400 of 1,000 USD were debited for a shard without the account.

**Cause.** The source cannot see the destination. Only the custodians or administrators could make the credit possible, and nothing could undo the debit.

**Fix.** `return_transfer` closes the transfer in the destination, and its receipt is credited in the source as an ordinary `transfer_in`. The checks for
moved shards, retired signers, the audit and a recovery's plan therefore apply to refunds unchanged. The design is that of [the refused refunds](../transfer-refunds.md), with one change.

That version identified a return by the transfer's index. A disaster recovery that lost the debit and kept the return let the source refund an amount that it had never
debited, and blocked the next transfer with that index (R6). Its repair was another check of the recovery plan. A return now names the debit's
sequence number, which [a recovery never reuses](operator-withdrawal-id-reused-after-recovery.md), and the source rejects a refund for a number that it skipped. No plan needs to look at returns.

| option that was not built | reason |
| --- | --- |
| The debit needs proof of the destination's state | Every existing client would break, and a recovery can still lose the registration. |
| The credit registers the account and lists the asset | A trader would have the powers of custodians and administrators. |

**Cost.** The owner must ask for the refund. A debit whose signers have been retired still needs the custodians. Whoever has seen a debit's proof can return it while the account is
unregistered in the destination, which uses event numbers of that account there. A client of 0.2.0 cannot decode the `transfer_back` record in that shard's feed.
The reference matcher and the simulator's workload do not model returns.

**Tests.** In the engine's `custody.rs`: `transfer_is_either_credited_or_refunded_once`, `return_needs_a_valid_debit_and_the_key_of_a_registered_account` and
`return_of_a_lost_debit_neither_creates_funds_nor_blocks_its_index`. On real nodes: `a_transfer_to_a_shard_without_the_account_is_refunded_exactly_once`.
