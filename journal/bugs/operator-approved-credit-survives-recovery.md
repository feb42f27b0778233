# An approved credit could outlive its debit

**Found** by a model's review of disaster recovery. Custodians approve `credit-transfer`, a recovery then loses the debit, and the unused approvals still credit it. No recovery plan can see an unsubmitted file.

**Fix.** The approved action names the latest recovery, which the destination knows from its [sequence number](operator-withdrawal-id-reused-after-recovery.md). `qcx approve` checks that value before it
confirms the debit. A time would not do, because the anchor block has the time of the backup.

**Cost.** After a recovery, pending credits are approved again, and a program that sends `approved_transfer_in` must add the condition.

**Tests.** `recovery_voids_the_earlier_approvals_of_credits`, and `credit_that_was_approved_before_a_recovery_needs_new_approvals` on real nodes.
