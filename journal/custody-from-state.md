# The custodians confirm debits from a shard's state

## Problem

[A lost move](lost-moves.md) keeps the effects of batches that no disk has, and pruning does the same on purpose. Retired keys can forge a receipt, so a custodian trusted only the history.
[The first remedy](bugs/storage-lost-move-strands-debit.md) compared a saved receipt with the account's listed debits. It left withdrawals, returns and transfers without a saved receipt, which includes every funding transfer.
It also approved the receipt's header unchecked, although later recoveries rely on that header.

## Options

| option | result |
| --- | --- |
| A hash chain or Merkle accumulator of all debits | Its state is small, but a proof needs the other debits of the lost batches. |
| Every debit stays in the state | 48 bytes each, so 400 MB a day in a shard with 100 funding transfers a second. |
| Sums of the sent and credited amounts, and a cumulative credit | Bounded and complete, but a new action in every audit, export and client, and wrong for transfers that span the activation. |
| The source repeats a debit's record under its current keys | It needs no custodian. But the record gets a new sequence number, by which a return identifies it, so a transfer could be returned and credited. |
| The credit carries any later header of the source group | Recoveries would need no new rule. But an approver reads only the latest state, and cannot tell whether a return preceded that header. |
| The credit carries no header, and a recovery checks it by the operators' reports of debits | **Chosen.** |

## Design

- From rules version 6, an account's state has the digests of its last 4,096 withdrawals. A digest covers the sequence number, the number, the asset, the amount and the address.
- Custodians read those and the listed transfers with `Debits`, and a destination's credits and returns with `TransferStates`. These replace the special case of `Funds`.
- From version 6, an `ApprovedTransferIn` with an all-zero header needs no proof. `qcx approve` derives the credit or refund from both states, and requires equality. A proof with a header needs the history again.

## Safety argument

At most one operator is faulty, and fewer custodians than their threshold. Custodians could always deposit any amount, so a credit without a proof gives them no new power.

1. **The debit exists.** Two operators with current keys sign each read. A shard lists a debit only when it deducts the amount, and records a return only when it has verified the debit's proof.
2. **It is paid once.** The credit has the debit's index and sequence number, so the destination rejects it after a credit or a return by any path. A refund has the index that every return of that debit proves.
   A transfer that is `Returned` stays so until a recovery, and a recovery voids the approval through `Condition::RecoveryEpoch`, which the approver checks before it reads.
3. **An approver of 0.4.0 is not misled.** It compares the header with the history, and no batch has height 0. That is why the header, and no other field, marks such a credit.
4. **A later recovery keeps no such credit without its debit.** A voter requires that two operators report the credit's index as sent in their surviving chains or final states. Credits up to a checkpoint were already checked in that way first.
   If they lack the reports, the search of the batches now finds no header to excuse them. No header is taken from the state or from a receipt that the history has not confirmed, so retired keys have no influence.
5. **That includes a credit without a stored outcome.** It can execute only with the approvals of the custodians in force. Those are the ones of the genesis, a final state, the checkpoint, a later stored change, or a requested change that some such set has approved.
   The check counts a request that any of these sets has approved, which is a superset. It ignores the others, because any client could otherwise block every recovery with an invented debit.

## Cost

32 bytes of state for each withdrawal, up to 128 KiB for an account in a shard, and one byte of snapshot for each account. If only one participant has stored the debit of such a credit, the plan asks for its backup on a second one.

## Left

The state lists no transfer from before version 5 and no withdrawal from before version 6, and nothing can reconstruct them once their batches are lost. A debit that the account's later ones have displaced is gone too.
`known_issue_state_lists_no_debit_of_an_earlier_rules_version` shows the first case.
