# Refunds of transfers

This entry describes commit `62981b7`, which was reverted. The product has [a changed version](bugs/k5-transfer-refund.md).

## Problem

A client that skipped the destination check could debit an amount that no shard held. Only the custodians could end that, by registering
the account in the destination, or the administrators by listing the asset.

## Options

Only the last was built.

| option | assessment |
| --- | --- |
| The source demands a proof of the destination's state | Clients of 0.1.0 send none, and the proof can be outdated. |
| The credit registers the account and lists the asset | A trader would exercise the powers of the custodians and administrators. |
| A transfer expires | The source still needs a proof that there was no credit, and a proof no longer works at any age. |
| A refund action with its own kind of proof | It repeats the checks of retired signers, the audit, the reports and disaster recovery. |
| **The destination sends the transfer back** | The refund is an ordinary `transfer_in`. |

An unregistered account has no key in the destination, so the debit's proof authorizes the return. That account also cannot look up a lost
receipt, and an operator that has seen the proof could return the transfer first. A return must therefore be repeatable.

The first idea gave a return the next index of the opposite channel, which needs a permanent map to repeat it. The index is now the
original one plus 2^62, and the mark of a return is a number in the existing set of credited indexes. The snapshot format did not change.

The record omits the debit's proof. Otherwise the refund's proof would contain another proof, and `Event` would be recursive.
