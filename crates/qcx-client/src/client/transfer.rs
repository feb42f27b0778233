//! Moves escrow between shards: the receipt of the debit is the proof for the credit.

use super::held_event::HeldEvent;
use crate::{Account, ClientError, Execution, SubmissionFailure};
use futures_util::future::join;
use qcx_protocol::event::{Action, Authorizer, Event};
use qcx_protocol::outcome::{Outcome, RejectReason};
use qcx_protocol::receipt::Receipt;
use qcx_protocol::transfer::TransferProof;
use qcx_protocol::*;
use serde::{Deserialize, Serialize};
use std::time::Duration;

const EPOCH_RETRY_INTERVAL: Duration = Duration::from_millis(250);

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
    /// exactly once. Every failure after the debit is `ClientError::TransferIncomplete`.
    pub async fn transfer_escrow(
        &self,
        transfer: Transfer,
    ) -> Result<(Execution, Execution), ClientError> {
        let (debit, credit) = self.execute_transfer(transfer).await?;
        let debit = check_accepted(debit)?;
        let credit = check_accepted(credit.expect("an accepted debit has a credit"));
        let number = transfer.number;
        let to_error = |cause| ClientError::TransferIncomplete { number, cause: Box::new(cause) };
        Ok((debit, credit.map_err(to_error)?))
    }

    /// Like `transfer_escrow`, but a rejection is an execution instead of an error. A rejected debit
    /// has no credit.
    pub async fn execute_transfer(
        &self,
        transfer: Transfer,
    ) -> Result<(Execution, Option<Execution>), ClientError> {
        let Transfer { number, source, destination, asset, amount } = transfer;
        let account = self.start_timeout();
        let event = Event::new(number, Action::TransferOut { destination, asset, amount });
        let is_number_new = self.client.lock_numbers().is_unsubmitted(number);
        let held_debit = HeldEvent::new(&account, source, event.clone());
        let original =
            account.prepare_transfer(&transfer).await.map_err(|error| match error {
                // No earlier call can have debited under this number.
                ClientError::Submission {
                    failure: SubmissionFailure::OutcomeInaccessible, ..
                } if is_number_new => query::QueryError::Unauthorized.into(),
                error => error,
            })?;
        let debit = match original {
            Some(mut debit) => {
                drop(held_debit);
                debit.is_resubmission = true;
                debit
            }
            None => held_debit.send_event().await?,
        };
        if *debit.event() != event {
            return Err(ClientError::NumberConflict(number));
        }
        if let Outcome::Rejected(_) = debit.outcome() {
            return Ok((debit, None));
        }
        let credit = account.submit_credit(&debit.to_receipt()).await;
        let to_error = |cause| ClientError::TransferIncomplete { number, cause: Box::new(cause) };
        Ok((debit, Some(credit.map_err(to_error)?)))
    }

    /// Returns the execution of the transfer's number. If it has none, `check_destination` must pass.
    pub async fn prepare_transfer(
        &self,
        transfer: &Transfer,
    ) -> Result<Option<Execution>, ClientError> {
        let debit = self
            .get_outcome(transfer.source, Authorizer::AccountManagement, transfer.number)
            .await?;
        if debit.is_none() {
            self.check_destination(transfer).await?;
        }
        Ok(debit)
    }

    /// Fails if this key could not credit `transfer`: the destination must have the account, the
    /// asset, and the key as a grant or with the withdraw scope. Its owner key must be that of the
    /// source. The account enters the destination if that is necessary and possible.
    ///
    /// Call it before each debit, because it also completes and settles the source's old debits.
    pub async fn check_destination(&self, transfer: &Transfer) -> Result<(), ClientError> {
        join(self.check_credit(transfer), self.maintain_debit_list(transfer.source)).await.0
    }

    async fn check_credit(&self, transfer: &Transfer) -> Result<(), ClientError> {
        let shard = transfer.destination;
        let destination = self.read_with_entry(shard, || self.check_transfer_scope(shard));
        let (owner_key, source) = join(destination, self.get_settings(transfer.source)).await;
        if owner_key? != source?.value.owner_key {
            return Err(ClientError::DifferentOwner(shard));
        }
        // Every shard lists the genesis assets.
        if transfer.asset.0 as usize >= self.client.genesis().assets.len() {
            let assets = self.client.get_markets(transfer.source).await?.value.assets;
            if let Some(listed) = assets.iter().find(|listed| listed.asset == transfer.asset) {
                self.client.find_asset(shard, &listed.name).await?;
            }
        }
        Ok(())
    }

    /// Returns the owner key.
    pub(super) async fn check_transfer_scope(
        &self,
        shard: ShardId,
    ) -> Result<PublicKey, ClientError> {
        let (key, settings) = (self.key.public_key(), self.get_settings(shard).await?.value);
        let api_key = settings.api_keys.iter().find(|api_key| api_key.key == key);
        let scopes = api_key.map(|api_key| api_key.scopes).unwrap_or_default();
        let may_transfer = settings.owner_key == key
            || scopes.withdraw
            || (scopes.trade && self.get_grants(shard).await?.value.granted_keys.contains(&key));
        if !may_transfer {
            return Err(ClientError::MissingWithdrawScope(shard));
        }
        Ok(settings.owner_key)
    }

    /// Credits the `TransferOut` that `receipt` certifies. If it was credited before, this still
    /// succeeds, with the outcome `Rejected(TransferAlreadyCredited)`.
    pub async fn credit_transfer(&self, receipt: &Receipt) -> Result<Execution, ClientError> {
        check_accepted(self.submit_credit(receipt).await?)
    }

    async fn submit_credit(&self, receipt: &Receipt) -> Result<Execution, ClientError> {
        let (shard, proof) = TransferProof::from_receipt(receipt)
            .filter(|_| receipt.update.account == self.id())
            .ok_or(ClientError::InvalidTransferReceipt)?;
        // A transfer out of this shard may be waiting for a stalled destination.
        let (account, action) =
            (self.start_timeout().without_chaining(), Action::TransferIn(Box::new(proof)));
        loop {
            let credit = account.submit_action(shard, action.clone()).await?;
            if *credit.outcome() != Outcome::Rejected(RejectReason::FutureTransferEpoch)
                || !account.wait_for_epoch_retry().await
            {
                return Ok(credit);
            }
        }
    }

    /// Waits before a proof is sent again to a group that lacks the committee change of its signers.
    /// Returns `false` at once if too little of the timeout remains.
    pub(super) async fn wait_for_epoch_retry(&self) -> bool {
        let has_time = self.client.get_remaining_timeout() > 4 * EPOCH_RETRY_INTERVAL;
        if has_time {
            self.client.with_timeout(EPOCH_RETRY_INTERVAL).wait_for_deadline().await;
        }
        has_time
    }
}

fn check_accepted(execution: Execution) -> Result<Execution, ClientError> {
    match *execution.outcome() {
        Outcome::Rejected(reason) if reason != RejectReason::TransferAlreadyCredited => {
            Err(ClientError::TransferRejected { shard: execution.update().update.shard, reason })
        }
        _ => Ok(execution),
    }
}
