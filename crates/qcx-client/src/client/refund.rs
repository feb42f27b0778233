//! Undoes a transfer that its destination has not credited.

use crate::{Account, ClientError, Execution};
use qcx_protocol::event::Action;
use qcx_protocol::outcome::Outcome;
use qcx_protocol::receipt::Receipt;
use qcx_protocol::transfer::TransferProof;

impl Account {
    /// Credits the `TransferOut` that `receipt` certifies to its source, unless its destination has
    /// credited it. The destination needs neither the account nor the asset.
    ///
    /// After a failure, call it again. Every failure after the destination's return is
    /// `ClientError::RefundIncomplete`. If the refund was credited before, the outcome is
    /// `Rejected(TransferAlreadyCredited)`.
    pub async fn refund_transfer(&self, receipt: &Receipt) -> Result<Execution, ClientError> {
        let (shard, proof) = TransferProof::from_receipt(receipt)
            .filter(|(_, proof)| receipt.update.account == self.id() && !proof.is_refund())
            .ok_or(ClientError::InvalidTransferReceipt)?;
        let action = Action::ReturnTransfer(Box::new(proof));
        let account = self.start_timeout();
        // The return needs no key, but only this scope can complete the refund.
        account.check_transfer_scope(receipt.update.shard).await?;
        let execution = account.without_chaining().submit_action(shard, action).await?;
        match *execution.outcome() {
            Outcome::Rejected(reason) => Err(ClientError::TransferRejected { shard, reason }),
            _ => (account.credit_transfer(&execution.to_receipt()).await)
                .map_err(|cause| ClientError::RefundIncomplete(Box::new(cause))),
        }
    }
}
