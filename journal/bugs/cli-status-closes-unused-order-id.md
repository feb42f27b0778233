# `qcx status` called an unused order ID closed

Found by a model-run test of the fixes. A withdrawal had the same ID. The [first
fix](clients-status-denies-executed-event.md) of the command caused this, and it was never released.

**Cause.** The command fell back to the IDs of withdrawals, which are separate from those of orders.

**Fix.** It reports such an ID as ambiguous, as Python does.

**Test.** `status_finds_a_withdrawal` in `cli/repetitions.rs`.
