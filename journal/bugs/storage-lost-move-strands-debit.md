# A debit stayed in transit after a lost move

Its fix was replaced by [custody from the state](../custody-from-state.md), which also covers what it left.

**Found** by the random recovery sequences, whose USD total was short once [a recovery could keep an added group](../lost-moves.md). The first response was wrong: the assertion counted the amount in transit, and a new test asserted the loss.
A model-run review objected. The assertion is strict again.

**Cause.** The final state keeps a debit between the backup and the move, but its batch is gone. The recovery retires the receipt's signers, so the credit needs the custodians, and `qcx approve` confirmed a debit only in the history.

**Fix.** If the history answers `pruned` and the shard has left the receipt's group, `qcx approve` compares the proof with the account's recent debits in the shard's state. From rules version 6, a custodian can read that list.
The lists exist since version 5, so an activation after the recovery suffices.

| option | result |
| --- | --- |
| Trust the receipt | Three retired keys could create any amount. |
| The anchor credits the listed debits | Groups would have to agree on which credits survive, in the recovery rules. |
| Custodians read all of `funds` | One custodian's key would see every balance. |
| A new query | Clearer, but it changes the client protocol for a case that follows only a disaster. |
| `funds` with a transfer from the shard itself returns only the debits to a custodian | **Chosen.** Its lookups show those already, and no reader of balances sends such a query. |

## Safety argument

1. **The debit exists.** Two operators with current keys sign the list, and one of them is honest. The engine lists a debit only when it deducts the amount, and removes it when it credits the refund.
2. **The credit equals it.** The approver compares every field that the destination uses: account, source, destination, index, sequence number, amount and the asset's name. The approval covers them all.
3. **It is paid once.** The destination is unchanged. It rejects a credited index and a returned sequence number, and a later recovery voids the approval.

**Not covered.** The state cannot confirm the receipt's header, by which a later recovery decides whether the debit survives. Three leaked retired keys could give a real debit a false height.
If a second disaster then loses that debit and keeps its credit, the plan would not notice. This is why shards that have not moved keep the refusal.

## Left

- A withdrawal of the lost batches: the state has neither its amount nor its address (`known_issue_withdrawal_of_a_final_state_cannot_be_confirmed_without_its_batch`).
- A return of those batches, a debit from before rules version 5, and one that 128 later debits of its account have displaced.
- The proposal needs the debit's saved receipt.

**Tests.** `debit_of_a_final_state_is_credited_once_although_its_batch_and_credit_are_lost` and `custodian_reads_only_the_debits_of_an_account_from_rules_version_6`. The random sequences present every transfer of a lost batch to the custodians, so a false approval fails the same sum.
