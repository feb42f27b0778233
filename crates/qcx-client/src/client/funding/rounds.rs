//! Funds the waiting orders of one shard and asset together, in rounds.
//!
//! A round reads the funds, and then either ends the funding of some orders or moves funds. So an
//! order is sent only after a read has shown its escrow, or that the account cannot pay.

use super::queue::{FundingPosition, PricedOrder};
use super::{DebitResult, MAX_DEBIT_COUNT};
use crate::client::totals::FundsSnapshot;
use crate::{Account, ClientError, Transfer};
use futures_util::future::{join, join_all, try_join_all};
use qcx_protocol::funds::ShardFunds;
use qcx_protocol::{Amount, AssetId, OrderNumber, ShardId};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// A shard that takes longer to answer is awaited only if the others cannot pay.
const FAST_READ_TIMEOUT: Duration = Duration::from_millis(500);

/// The escrow that orders claim in each shard. A repetition of an order claims nothing more.
#[derive(Default)]
struct ClaimedAmounts<'a> {
    order_ids: BTreeSet<(ShardId, &'a str)>,
    amounts: BTreeMap<ShardId, u128>,
}

impl<'a> ClaimedAmounts<'a> {
    fn new(orders: &'a [Arc<PricedOrder>]) -> Self {
        let mut claimed = Self::default();
        orders.iter().for_each(|order| _ = claimed.add_order(order, u128::MAX));
        claimed
    }

    fn get_amount(&self, shard: ShardId) -> u128 {
        self.amounts.get(&shard).copied().unwrap_or(0)
    }

    /// Fails, and changes nothing, if the amount of the order's shard would exceed `limit`.
    fn add_order(&mut self, order: &'a PricedOrder, limit: u128) -> bool {
        let id = (order.shard, order.identity.get_id());
        let amount = self.get_amount(order.shard).saturating_add(order.requirement.get_amount());
        if amount <= limit && self.order_ids.insert(id) {
            self.amounts.insert(order.shard, amount);
        }
        self.order_ids.contains(&id)
    }
}

fn get_available(funds: &ShardFunds, asset: AssetId) -> u128 {
    let balance = funds.balances.iter().find(|balance| balance.asset == asset);
    balance.map_or(0, |balance| balance.available.0)
}

/// The funding that the first order of a queue performs, for itself and its successors.
pub(super) struct Funding<'a> {
    account: &'a Account,
    first_order: &'a Arc<PricedOrder>,
    /// The number of the first order's debit IDs that are known to be used, by source.
    debit_counts: BTreeMap<ShardId, u8>,
    awaits_slow_shards: bool,
}

impl<'a> Funding<'a> {
    pub fn new(account: &'a Account, first_order: &'a Arc<PricedOrder>) -> Self {
        Self { account, first_order, debit_counts: BTreeMap::new(), awaits_slow_shards: false }
    }

    pub async fn run_rounds(mut self, position: &FundingPosition) -> Result<(), ClientError> {
        let PricedOrder { shard, requirement, claims, .. } = &**self.first_order;
        let _turn = claims.turn.lock().await;
        while !self.first_order.is_ready() {
            // An order that ends after this line still counts, whether or not a read includes it.
            let claimants = claims.list_orders();
            let funds = self.account.read_funds(*shard, Vec::new()).await?.value;
            let available = get_available(&funds, requirement.asset);
            let batch = self.list_priced_batch(position, &claimants).await?;
            let mut claimed = ClaimedAmounts::new(&claimants);
            let covered = batch.iter().take_while(|order| claimed.add_order(order, available));
            covered.for_each(PricedOrder::claim_escrow);
            if !self.first_order.is_ready() {
                let snapshot = self.read_reachable_shards().await?;
                let batch = self.list_priced_batch(position, &claimants).await?;
                if !self.remove_executed_orders(&snapshot, &claimants, &batch).await? {
                    self.move_shortfall(snapshot, &claimants, &batch).await?;
                }
            }
        }
        Ok(())
    }

    async fn list_priced_batch(
        &self,
        position: &FundingPosition,
        claimants: &[Arc<PricedOrder>],
    ) -> Result<Vec<Arc<PricedOrder>>, ClientError> {
        let batch = position.list_batch(&self.first_order.claims);
        let orders = claimants.iter().filter(|order| order.shard == position.shard).chain(&batch);
        self.account
            .price_market_buys(Vec::from_iter(orders.map(|order| &order.requirement)))
            .await?;
        Ok(batch)
    }

    /// A shard that is slow, or that denies the read, is no source. Only the destination must answer.
    async fn read_reachable_shards(&self) -> Result<FundsSnapshot, ClientError> {
        let (account, destination) = (self.account, self.first_order.shard);
        let timeout = account.client.get_remaining_timeout() / 3;
        let reader = account.with_timeout(match self.awaits_slow_shards {
            true => timeout,
            false => timeout.min(FAST_READ_TIMEOUT),
        });
        let reads = account.client.iter_shards().map(|shard| {
            if shard == destination { account } else { &reader }.read_funds(shard, Vec::new())
        });
        let mut shards = BTreeMap::new();
        for (shard, result) in account.client.iter_shards().zip(join_all(reads).await) {
            match result {
                Ok(funds) => _ = shards.insert(shard, funds),
                Err(error) if shard == destination => return Err(error),
                Err(_) => {}
            }
        }
        account.complete_snapshot(shards).await
    }

    /// Returns whether any order has executed. Otherwise `snapshot` reflects none of them.
    async fn remove_executed_orders(
        &self,
        snapshot: &FundsSnapshot,
        claimants: &[Arc<PricedOrder>],
        batch: &[Arc<PricedOrder>],
    ) -> Result<bool, ClientError> {
        let checks = claimants.iter().chain(batch).map(|order| async move {
            let has_executed = snapshot.shards.contains_key(&order.shard)
                && order.identity.has_executed(self.account).await?;
            Ok::<_, ClientError>(has_executed)
        });
        let flags = try_join_all(checks).await?;
        let (claimant_flags, batch_flags) = flags.split_at(claimants.len());
        let unexecuted = claimants.iter().zip(claimant_flags).filter(|entry| !entry.1);
        self.first_order.claims.replace_orders(unexecuted.map(|entry| entry.0));
        batch
            .iter()
            .zip(batch_flags)
            .filter(|entry| *entry.1)
            .for_each(|entry| entry.0.mark_ready());
        Ok(flags.contains(&true))
    }

    /// Returns the first order's asset in each other shard of `snapshot` that has held it.
    async fn find_source_assets(
        &self,
        snapshot: &FundsSnapshot,
    ) -> Result<BTreeMap<ShardId, AssetId>, ClientError> {
        let (order, mut assets) = (self.first_order, BTreeMap::new());
        for (&shard, funds) in snapshot.shards.iter().filter(|entry| *entry.0 != order.shard) {
            for balance in &funds.value.balances {
                let name = self.account.get_asset_name(shard, balance.asset).await?;
                if name.eq_ignore_ascii_case(&order.requirement.asset_name) {
                    assets.insert(shard, balance.asset);
                }
            }
        }
        Ok(assets)
    }

    /// Moves what the orders of `batch` lack, as far as the account can pay for them in call order.
    /// The sources depend only on `snapshot`, so concurrent attempts choose the same debit IDs.
    async fn move_shortfall(
        &mut self,
        mut snapshot: FundsSnapshot,
        claimants: &[Arc<PricedOrder>],
        batch: &[Arc<PricedOrder>],
    ) -> Result<(), ClientError> {
        let PricedOrder { shard: destination, ref requirement, .. } = **self.first_order;
        let assets = self.find_source_assets(&snapshot).await?;
        snapshot.uncredited_debits.retain(|(source, debit)| {
            debit.destination == destination && assets.get(source) == Some(&debit.asset)
        });
        let FundsSnapshot { shards, uncredited_debits } = snapshot;
        let mut claimed = ClaimedAmounts::new(claimants);
        let mut sources = Vec::from_iter(assets.iter().map(|(source, &asset)| {
            let available = get_available(&shards[source].value, asset);
            (available.saturating_sub(claimed.get_amount(*source)), *source)
        }));
        sources.retain(|(_, source)| self.debit_counts.get(source) < Some(&MAX_DEBIT_COUNT));
        sources.sort_unstable_by(|left, right| right.cmp(left));
        let expected_amount = (uncredited_debits.iter().map(|(_, debit)| debit.amount.0)).fold(
            get_available(&shards[&destination].value, requirement.asset),
            u128::saturating_add,
        );
        let limit =
            sources.iter().map(|source| source.0).fold(expected_amount, u128::saturating_add);

        let unpaid_count =
            batch.iter().take_while(|order| !claimed.add_order(order, limit)).count();
        let is_snapshot_partial = shards.len() < self.account.client.iter_shards().count();
        let target_amount = if unpaid_count == 0 {
            // A market buy that lacks funds takes all the rest, so its successors wait for it.
            _ = batch
                .iter()
                .all(|order| claimed.add_order(order, limit) || !order.requirement.is_divisible());
            claimed.get_amount(destination)
        } else if is_snapshot_partial && !self.awaits_slow_shards {
            self.awaits_slow_shards = true;
            return Ok(());
        } else if !requirement.is_divisible() {
            // The shard rejects these orders.
            let unpaid = batch[..unpaid_count].iter();
            unpaid
                .take_while(|order| !order.requirement.is_divisible())
                .for_each(|order| order.mark_ready());
            return Ok(());
        } else if limit == expected_amount && uncredited_debits.is_empty() {
            self.first_order.claim_escrow();
            return Ok(());
        } else {
            limit
        };

        let mut shortfall = target_amount.saturating_sub(expected_amount);
        let transfers = sources.into_iter().map_while(|(free_amount, source)| {
            let (asset, amount) = (assets[&source], Amount(free_amount.min(shortfall)));
            shortfall -= amount.0;
            let transfer = Transfer { number: OrderNumber(0), source, destination, asset, amount };
            (amount.0 > 0).then_some(transfer)
        });
        let transfers = Vec::from_iter(transfers);
        let account = self.account;
        let completions =
            uncredited_debits.into_iter().map(|debit| account.complete_transfer(debit));
        let (moves, completions) = join(self.execute_moves(transfers), join_all(completions)).await;
        completions.into_iter().chain([moves]).collect()
    }

    /// Moves nothing if the account is frozen in the destination, or has another owner in a source.
    async fn execute_moves(&mut self, transfers: Vec<Transfer>) -> Result<(), ClientError> {
        let (account, order) = (self.account, &self.first_order.identity);
        let checks = join_all(transfers.iter().map(|transfer| account.check_destination(transfer)));
        let (checks, controls) = join(checks, account.get_controls(self.first_order.shard)).await;
        // The shard rejects the order, and the funds could not leave it.
        if controls?.value.is_frozen {
            self.first_order.mark_ready();
            return Ok(());
        }
        for (transfer, result) in transfers.iter().zip(checks) {
            if let Err(ClientError::DifferentOwner(_)) = result {
                self.debit_counts.insert(transfer.source, MAX_DEBIT_COUNT);
                return Ok(());
            }
            result?;
        }
        let moves = transfers.into_iter().map(|transfer| {
            let debit_index = self.debit_counts.get(&transfer.source).copied().unwrap_or(0);
            async move {
                match order.execute_debit(account, transfer, debit_index).await? {
                    DebitResult::Executed(receipt) => _ = account.credit_transfer(&receipt).await?,
                    DebitResult::Outdated => {}
                    DebitResult::Refused => return Ok((transfer.source, MAX_DEBIT_COUNT)),
                }
                Ok::<_, ClientError>((transfer.source, debit_index + 1))
            }
        });
        for result in join_all(moves).await {
            self.debit_counts.extend([result?]);
        }
        Ok(())
    }
}
