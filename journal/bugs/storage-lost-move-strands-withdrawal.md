# Withdrawals, returns and transfers without a receipt stayed unpaid after a lost move

**Found** by a model-run review of [the fix for transfers](storage-lost-move-strands-debit.md).

**Cause.** The custodians confirmed a withdrawal or a return only in its batch, and a credit needed the debit's receipt.

**Fix.** [They read the shards' states](../custody-from-state.md), which has the options and the cost.

**Tests.** `withdrawal_of_a_final_state_is_confirmed_without_its_batch`, `return_of_a_final_state_is_refunded_without_its_batch`, `debit_of_a_final_state_is_credited_once_without_its_batch_or_receipt` and the engine's `custody_from_state::`.
The random recovery sequences now also credit from the state, and keep their strict sums.
