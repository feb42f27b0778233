//! An account's funds in all shards, with each transfer counted exactly once.

use super::snapshot::*;
use super::{Account, Verified, extract_result};
use crate::ClientError;
use futures_util::future::join_all;
use qcx_protocol::event::Authorizer;
use qcx_protocol::funds::TransferId;
use qcx_protocol::outcome::RejectReason;
use qcx_protocol::query::{AccountQuery, Balance, QueryResult};
use qcx_protocol::{Amount, AssetId, ShardId, WideAmount};
use std::collections::BTreeMap;
use std::time::Duration;

/// A shard that takes longer to answer is awaited only by a call that needs it.
pub(super) const FAST_READ_TIMEOUT: Duration = Duration::from_millis(500);
/// Limits the completion of other calls' transfers, which the present call does not need.
pub(super) const COMPLETION_TIMEOUT: Duration = Duration::from_secs(2);

/// One asset of an account, summed over the shards.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct TotalBalance {
    pub asset: String,
    pub available: WideAmount,
    pub reserved: WideAmount,
    /// Debited in one shard, and neither credited in another nor refunded.
    pub in_transit: WideAmount,
    pub total: WideAmount,
}

impl Account {
    pub(super) async fn read_funds(
        &self,
        shard: ShardId,
        transfers: Vec<TransferId>,
    ) -> ReadResult {
        let read = |transfers| async move {
            extract_result!(self.read_state(shard, AccountQuery::Funds(transfers)).await?, Funds)
        };
        read_in_chunks(transfers, read).await
    }

    /// Returns the name, which identifies an asset across shards.
    pub(super) async fn get_asset_name(
        &self,
        shard: ShardId,
        asset: AssetId,
    ) -> Result<String, ClientError> {
        if self.client.get_directory().get_asset_name(shard, asset).is_none() {
            self.client.get_markets(shard).await?;
        }
        Ok(self.client.get_directory().format_asset(shard, asset))
    }

    /// Reads the account's funds in all shards, by asset name. No transfer changes a `total`.
    /// The key needs the read scope in every shard in which the account is registered.
    pub async fn get_total_balances(&self) -> Result<Vec<TotalBalance>, ClientError> {
        let (account, shards) = (&self.start_timeout(), Vec::from_iter(self.client.iter_shards()));
        // A registration by the custodians installs no grants.
        let read = |shard, transfers: Vec<_>| {
            account.read_with_entry(shard, move || account.read_funds(shard, transfers.clone()))
        };
        loop {
            if let Some(totals) = account.sum_snapshot(read_snapshot(&shards, read).await?).await? {
                return Ok(totals);
            }
        }
    }

    /// Returns `None` if the early credits exceed what the snapshot shows as available.
    async fn sum_snapshot(
        &self,
        FundsSnapshot { shards, uncredited_debits, late_credits, early_credits }: FundsSnapshot,
    ) -> Result<Option<Vec<TotalBalance>>, ClientError> {
        let (mut parts, zero) = (Vec::new(), Amount::ZERO);
        for (&shard, funds) in &shards {
            for &Balance { asset, available, reserved } in &funds.value.balances {
                parts.push((shard, asset, [available, reserved, zero, zero]));
            }
        }
        for (source, debit) in uncredited_debits {
            parts.push((source, debit.asset, [zero, zero, debit.amount, zero]));
        }
        for (destination, credit) in late_credits {
            parts.push((destination, credit.asset, [zero, zero, credit.amount, zero]));
        }
        for (destination, credit) in early_credits {
            parts.push((destination, credit.asset, [zero, zero, zero, credit.amount]));
        }
        let mut sums = BTreeMap::new();
        for (shard, asset, amounts) in parts {
            let name = self.get_asset_name(shard, asset).await?;
            let entry = sums.entry(name.to_ascii_uppercase());
            let (_, sum) = entry.or_insert((name, [WideAmount::ZERO; 4]));
            *sum = std::array::from_fn(|index| sum[index] + amounts[index].into());
        }
        let totals = sums.into_values().map(|(asset, [available, reserved, in_transit, early])| {
            let available = available.checked_sub(early)?;
            let total = available + reserved + in_transit;
            Some(TotalBalance { asset, available, reserved, in_transit, total })
        });
        Ok(totals.collect())
    }

    /// Credits every transfer in transit, whoever started it, or completes its refund if its
    /// destination has returned it.
    pub async fn complete_transfers(&self) -> Result<(), ClientError> {
        self.complete_transfers_between(&Vec::from_iter(self.client.iter_shards())).await
    }

    /// Like `complete_transfers`, for those whose source and destination are both in `shards`.
    pub async fn complete_transfers_between(&self, shards: &[ShardId]) -> Result<(), ClientError> {
        let account = self.start_timeout();
        let reads = read_shards(shards, &|shard, ids| account.read_funds(shard, ids)).await?;
        let debits = Vec::from_iter(iter_debits(&reads));
        let complete_incoming = async |shard| {
            account.complete_debits(account.list_incoming_debits(shard, &debits).await?).await
        };
        join_all(shards.iter().copied().map(complete_incoming)).await.into_iter().collect()
    }

    /// Returns those of `debits` to `destination` that it has not credited.
    pub(super) async fn list_incoming_debits(
        &self,
        destination: ShardId,
        debits: &[Debit],
    ) -> Result<Vec<Debit>, ClientError> {
        let mut debits = debits.to_vec();
        debits.retain(|(_, debit)| debit.destination == destination);
        if debits.is_empty() {
            return Ok(debits);
        }
        let funds = self.read_funds(destination, list_transfer_ids(&debits)).await?.value;
        let flagged = debits.into_iter().zip(funds.credited_flags);
        Ok(flagged.filter_map(|(debit, is_credited)| (!is_credited).then_some(debit)).collect())
    }

    /// Completes those of `debits` that go to `destination`, for a call that does not depend on them.
    /// A stalled shard or a failure is therefore ignored.
    pub(super) async fn try_complete_incoming(&self, destination: ShardId, debits: &[Debit]) {
        let reader = self.limit_timeout(FAST_READ_TIMEOUT);
        if let Ok(debits) = reader.list_incoming_debits(destination, debits).await {
            _ = self.limit_timeout(COMPLETION_TIMEOUT).complete_debits(debits).await;
        }
    }

    pub(super) async fn complete_debits(&self, debits: Vec<Debit>) -> Result<(), ClientError> {
        let completions = debits.into_iter().map(|debit| self.complete_transfer(debit));
        join_all(completions).await.into_iter().collect()
    }

    pub(super) async fn complete_transfer(
        &self,
        (source, debit): Debit,
    ) -> Result<(), ClientError> {
        let execution =
            self.get_outcome(source, Authorizer::AccountManagement, debit.number).await?;
        let receipt = execution.ok_or(ClientError::InvalidTransferReceipt)?.to_receipt();
        match self.credit_transfer(&receipt).await {
            Err(ClientError::TransferRejected {
                reason: RejectReason::TransferReturned, ..
            }) => self.refund_transfer(&receipt).await.map(drop),
            result => result.map(drop),
        }
    }
}
