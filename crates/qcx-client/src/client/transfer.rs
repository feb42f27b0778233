//! Moves escrow between shards: the receipt of the debit is the proof for the credit.

use crate::{Account, ClientError, Execution};
use qcx_protocol::event::{Action, Event};
use qcx_protocol::outcome::{Outcome, RejectReason};
use qcx_protocol::receipt::Receipt;
use qcx_protocol::transfer::TransferProof;
use qcx_protocol::*;
use serde::{Deserialize, Serialize};

/// Store this value before calling `Account::transfer_escrow`, to resume after a crash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    /// The number of the debit in `source`.
    pub number: OrderNumber,
    pub source: ShardId,
    pub destination: ShardId,
    pub asset: AssetId,
    pub amount: Amount,
}

impl Account {
    /// Debits the source, credits the destination, and returns both executions.
    ///
    /// After any failure or crash, call it again with the same `transfer`: each half takes effect
    /// exactly once. The account must be registered in both shards.
    pub async fn transfer_escrow(
        &self,
        transfer: Transfer,
    ) -> Result<(Execution, Execution), ClientError> {
        let Transfer { number, source, destination, asset, amount } = transfer;
        let event = Event { number, action: Action::TransferOut { destination, asset, amount } };
        let debit = self.without_chaining().submit_event(source, event.clone()).await?;
        if *debit.event() != event {
            return Err(ClientError::NumberConflict(number));
        }
        if let Outcome::Rejected(reason) = *debit.outcome() {
            return Err(ClientError::TransferRejected { shard: source, reason });
        }
        let credit = self.credit_transfer(&debit.to_receipt()).await?;
        Ok((debit, credit))
    }

    /// Credits the `TransferOut` that `receipt` certifies. If it was credited before, this still
    /// succeeds, with the outcome `Rejected(TransferAlreadyCredited)`.
    pub async fn credit_transfer(&self, receipt: &Receipt) -> Result<Execution, ClientError> {
        let (shard, proof) = TransferProof::from_receipt(receipt)
            .filter(|_| receipt.update.account == self.id())
            .ok_or(ClientError::InvalidTransferReceipt)?;
        let credit = self.submit_action(shard, Action::TransferIn(Box::new(proof))).await?;
        match *credit.outcome() {
            Outcome::Rejected(reason) if reason != RejectReason::TransferAlreadyCredited => {
                Err(ClientError::TransferRejected { shard, reason })
            }
            _ => Ok(credit),
        }
    }
}
