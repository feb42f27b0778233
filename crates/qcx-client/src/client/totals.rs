//! An account's funds in all shards, with each transfer counted exactly once.

use super::{Account, Verified, extract_result};
use crate::ClientError;
use futures_util::future::{join_all, try_join_all};
use qcx_protocol::event::Authorizer;
use qcx_protocol::funds::{RecentDebit, ShardFunds, TransferId};
use qcx_protocol::outcome::RejectReason;
use qcx_protocol::query::{AccountQuery, QueryResult};
use qcx_protocol::{Amount, AssetId, ShardId, WideAmount};
use std::collections::BTreeMap;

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

/// States of several shards, in which every credit has its debit.
pub(super) struct FundsSnapshot {
    pub shards: BTreeMap<ShardId, Verified<ShardFunds>>,
    /// Each with its source.
    pub uncredited_debits: Vec<(ShardId, RecentDebit)>,
}

fn has_credit(funds: &ShardFunds, (source, debit): &(ShardId, RecentDebit)) -> bool {
    let mut credits = funds.transfers.credits.iter();
    credits.any(|credit| (credit.source, credit.debit_sequence) == (*source, debit.sequence))
}

/// Returns a shard that was read before a debit whose credit another shard shows.
fn find_stale_source(shards: &BTreeMap<ShardId, Verified<ShardFunds>>) -> Option<ShardId> {
    let mut credits = shards.values().flat_map(|funds| &funds.value.transfers.credits);
    let credit = credits.find(|credit| {
        shards.get(&credit.source).is_some_and(|source| source.sequence < credit.debit_sequence)
    });
    credit.map(|credit| credit.source)
}

impl Account {
    pub(super) async fn read_funds(
        &self,
        shard: ShardId,
        transfers: Vec<TransferId>,
    ) -> Result<Verified<ShardFunds>, ClientError> {
        extract_result!(self.read_state(shard, AccountQuery::Funds(transfers)).await?, Funds)
    }

    /// Reads again what `shards` leave undecided. A transfer to any other shard is omitted.
    pub(super) async fn complete_snapshot(
        &self,
        mut shards: BTreeMap<ShardId, Verified<ShardFunds>>,
    ) -> Result<FundsSnapshot, ClientError> {
        while let Some(source) = find_stale_source(&shards) {
            shards.insert(source, self.read_funds(source, Vec::new()).await?);
        }
        let debits = Vec::from_iter(shards.iter().flat_map(|(&source, funds)| {
            funds.value.transfers.debits.iter().map(move |&debit| (source, debit))
        }));
        let mut reads = Vec::new();
        for (&destination, funds) in &shards {
            let mut candidates = debits.clone();
            candidates.retain(|debit| {
                debit.1.destination == destination && !has_credit(&funds.value, debit)
            });
            reads.push(self.select_uncredited(destination, candidates));
        }
        Ok(FundsSnapshot { shards, uncredited_debits: try_join_all(reads).await?.concat() })
    }

    /// An earlier read of `destination` listed no credit of `debits`. One that it lists now has
    /// executed since that read. One that it has but does not list is older than the list.
    async fn select_uncredited(
        &self,
        destination: ShardId,
        debits: Vec<(ShardId, RecentDebit)>,
    ) -> Result<Vec<(ShardId, RecentDebit)>, ClientError> {
        if debits.is_empty() {
            return Ok(debits);
        }
        let ids = (debits.iter()).map(|&(source, RecentDebit { transfer_index, .. })| TransferId {
            source,
            transfer_index,
        });
        let funds = self.read_funds(destination, ids.collect()).await?.value;
        let flagged = debits.into_iter().zip(&funds.credited_flags);
        let uncredited =
            flagged.filter(|(debit, is_credited)| !**is_credited || has_credit(&funds, debit));
        Ok(uncredited.map(|(debit, _)| debit).collect())
    }

    async fn read_snapshot(&self, shards: &[ShardId]) -> Result<FundsSnapshot, ClientError> {
        let reads = shards.iter().map(|&shard| self.read_funds(shard, Vec::new()));
        let funds = try_join_all(reads).await?;
        self.complete_snapshot(shards.iter().copied().zip(funds).collect()).await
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
        let account = self.start_timeout();
        let FundsSnapshot { shards, uncredited_debits } =
            account.read_snapshot(&Vec::from_iter(self.client.iter_shards())).await?;
        let mut parts = Vec::new();
        for (&shard, funds) in &shards {
            for balance in &funds.value.balances {
                parts.push((
                    shard,
                    balance.asset,
                    [balance.available, balance.reserved, Amount::ZERO],
                ));
            }
        }
        for (source, debit) in uncredited_debits {
            parts.push((source, debit.asset, [Amount::ZERO, Amount::ZERO, debit.amount]));
        }
        let mut totals = BTreeMap::new();
        for (shard, asset, amounts) in parts {
            let asset = account.get_asset_name(shard, asset).await?;
            let sum = (totals.entry(asset.to_ascii_uppercase()))
                .or_insert(TotalBalance { asset, ..TotalBalance::default() });
            let [available, reserved, in_transit] = amounts.map(WideAmount::from);
            sum.available = sum.available + available;
            sum.reserved = sum.reserved + reserved;
            sum.in_transit = sum.in_transit + in_transit;
            sum.total = sum.available + sum.reserved + sum.in_transit;
        }
        Ok(totals.into_values().collect())
    }

    /// Credits every transfer in transit, whoever started it, or completes its refund if its
    /// destination has returned it.
    pub async fn complete_transfers(&self) -> Result<(), ClientError> {
        self.complete_transfers_between(&Vec::from_iter(self.client.iter_shards())).await
    }

    /// Like `complete_transfers`, for those whose source and destination are both in `shards`.
    pub async fn complete_transfers_between(&self, shards: &[ShardId]) -> Result<(), ClientError> {
        let account = self.start_timeout();
        let debits = account.read_snapshot(shards).await?.uncredited_debits;
        let results = join_all(debits.into_iter().map(|debit| account.complete_transfer(debit)));
        results.await.into_iter().collect()
    }

    pub(super) async fn complete_transfer(
        &self,
        (source, debit): (ShardId, RecentDebit),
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
