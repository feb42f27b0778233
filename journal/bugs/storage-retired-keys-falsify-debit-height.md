# Retired keys could give a real debit a false height

**Found** by reading, in the safety argument of [the fix that caused it](storage-lost-move-strands-debit.md). It was never released.

**Symptom.** Three retired keys sign a moved shard's pruned or lost debit again, at height 1. `qcx approve` accepted that receipt. Every later tip includes height 1, so a recovery that lost the debit would have kept its credit.

**Cause.** The state confirms a debit's fields, but not the header by which a recovery decides whether it survives.

**Fix.** A proof with a header needs the history. [A credit from the state](../custody-from-state.md) has no header, and a recovery checks it by two operators' reports.

**Tests.** `debit_of_a_final_state_is_credited_once_without_its_batch_or_receipt` presents the false height. `old_credit_from_the_state_needs_two_reports_of_its_debit` and
`credit_from_the_state_without_an_outcome_counts_only_if_custodians_approved_it` cover the recovery.
