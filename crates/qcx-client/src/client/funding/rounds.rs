//! Funds the waiting orders of one shard and asset together, in rounds.
//!
//! A round reads the funds, and then either ends the funding of some orders or moves funds. So an
//! order is sent only after a read has shown its escrow, or that the account cannot pay.

use super::queue::{FundingPosition, PricedOrder, Verdict};
use crate::client::totals::FundsSnapshot;
use crate::{Account, ClientError, SubmissionFailure, Transfer};
use futures_util::future::{join, join_all, try_join_all};
use qcx_protocol::event::Action;
use qcx_protocol::funds::{FundsGuard, RecentDebit, ShardFunds};
use qcx_protocol::outcome::{Outcome, RejectReason};
use qcx_protocol::{Amount, AssetId, OrderNumber, Sequence, ShardId};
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
        let increase =
            if self.order_ids.contains(&id) { 0 } else { order.requirement.get_amount() };
        let amount = self.get_amount(order.shard).saturating_add(increase);
        if amount <= limit {
            self.order_ids.insert(id);
            self.amounts.insert(order.shard, amount);
        }
        amount <= limit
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
    /// The shards from which this key can move nothing.
    refused_sources: BTreeSet<ShardId>,
    awaits_slow_shards: bool,
}

impl<'a> Funding<'a> {
    pub fn new(account: &'a Account, first_order: &'a Arc<PricedOrder>) -> Self {
        Self { account, first_order, refused_sources: BTreeSet::new(), awaits_slow_shards: false }
    }

    pub async fn run_rounds(mut self, position: &FundingPosition) -> Result<Verdict, ClientError> {
        let PricedOrder { shard, requirement, claims, verdict, .. } = &**self.first_order;
        let _turn = if self.first_order.is_ready() { None } else { Some(claims.turn.lock().await) };
        loop {
            if let Some(&verdict) = verdict.get() {
                return Ok(verdict);
            }
            // An order that ends after this line still counts, whether or not a read includes it.
            let claimants = claims.list_orders();
            let funds = self.account.read_funds(*shard, Vec::new()).await?.value;
            let available = get_available(&funds, requirement.asset);
            let batch = self.list_priced_batch(position, &claimants).await?;
            let mut claimed = ClaimedAmounts::new(&claimants);
            let covered = batch.iter().take_while(|order| claimed.add_order(order, available));
            covered.for_each(|order| order.claim_escrow(None));
            if !self.first_order.is_ready() {
                let (snapshot, slow_shard) = self.read_reachable_shards().await?;
                let batch = self.list_priced_batch(position, &claimants).await?;
                if !self.remove_executed_orders(&snapshot, &claimants, &batch).await? {
                    self.move_shortfall(snapshot, slow_shard, &claimants, &batch).await?;
                }
            }
        }
    }

    async fn list_priced_batch(
        &self,
        position: &FundingPosition,
        claimants: &[Arc<PricedOrder>],
    ) -> Result<Vec<Arc<PricedOrder>>, ClientError> {
        let batch = position.list_batch(&self.first_order.claims);
        let is_earlier = |order: &&Arc<PricedOrder>| {
            order.shard == position.shard && order.index < position.index
        };
        let orders = claimants.iter().filter(is_earlier).chain(&batch);
        self.account
            .price_market_buys(Vec::from_iter(orders.map(|order| &order.requirement)))
            .await?;
        Ok(batch)
    }

    /// A shard that is slow, or that denies the read, is no source. Only the destination must answer.
    /// Also returns a slow shard, if there is one.
    async fn read_reachable_shards(&self) -> Result<(FundsSnapshot, Option<ShardId>), ClientError> {
        let (account, destination) = (self.account, self.first_order.shard);
        let timeout = account.client.get_remaining_timeout() / 3;
        let reader = account.with_timeout(match self.awaits_slow_shards {
            true => timeout,
            false => timeout.min(FAST_READ_TIMEOUT),
        });
        let reads = account.client.iter_shards().map(|shard| {
            if shard == destination { account } else { &reader }.read_funds(shard, Vec::new())
        });
        let (mut shards, mut slow_shard) = (BTreeMap::new(), None);
        for (shard, result) in account.client.iter_shards().zip(join_all(reads).await) {
            match result {
                Ok(funds) => _ = shards.insert(shard, funds),
                Err(error) if shard == destination => return Err(error),
                Err(error) if error.is_denial() => {}
                Err(_) => slow_shard = Some(shard),
            }
        }
        Ok((account.complete_snapshot(shards).await?, slow_shard))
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
            .for_each(|entry| entry.0.set_verdict(Verdict::Unguarded));
        Ok(flags.contains(&true))
    }

    /// Returns the first order's asset in each shard of `snapshot` that has held it.
    async fn find_assets(
        &self,
        snapshot: &FundsSnapshot,
    ) -> Result<BTreeMap<ShardId, AssetId>, ClientError> {
        let (order, mut assets) = (self.first_order, BTreeMap::new());
        for (&shard, funds) in &snapshot.shards {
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
    /// The sources depend only on `snapshot`, so the guards let one of two concurrent attempts pass.
    async fn move_shortfall(
        &mut self,
        snapshot: FundsSnapshot,
        slow_shard: Option<ShardId>,
        claimants: &[Arc<PricedOrder>],
        batch: &[Arc<PricedOrder>],
    ) -> Result<(), ClientError> {
        let PricedOrder { shard: destination, index, ref requirement, .. } = **self.first_order;
        let assets = self.find_assets(&snapshot).await?;
        let FundsSnapshot { shards, uncredited_debits } = snapshot;
        let (incoming_debits, other_debits): (Vec<_>, Vec<_>) = (uncredited_debits.into_iter())
            .filter(|(source, debit)| assets.get(source) == Some(&debit.asset))
            .partition(|(_, debit)| debit.destination == destination);
        let balances = Vec::from_iter(
            (assets.iter())
                .filter(|(shard, _)| {
                    **shard != destination && !self.refused_sources.contains(shard)
                })
                .map(|(source, &asset)| (get_available(&shards[source].value, asset), *source)),
        );
        let mut claimed = ClaimedAmounts::new(claimants);
        let mut sources = Vec::from_iter(balances.iter().map(|&(available, source)| {
            (available.saturating_sub(claimed.get_amount(source)), source)
        }));
        sources.sort_unstable_by(|left, right| right.cmp(left));
        let expected_amount = (incoming_debits.iter().map(|(_, debit)| debit.amount.0)).fold(
            get_available(&shards[&destination].value, requirement.asset),
            u128::saturating_add,
        );
        let limit =
            sources.iter().map(|source| source.0).fold(expected_amount, u128::saturating_add);

        let unpaid_count =
            batch.iter().take_while(|order| !claimed.add_order(order, limit)).count();
        let unpaid_orders = batch[..unpaid_count].iter();
        let target_amount = if unpaid_count == 0 {
            // A market buy that lacks funds takes all the rest, so its successors wait for it.
            _ = batch
                .iter()
                .all(|order| claimed.add_order(order, limit) || !order.requirement.is_divisible());
            claimed.get_amount(destination)
        } else if claimants.iter().any(|order| order.index > index) {
            // Those orders may be waiting for this one. Their guards protect them.
            let earlier_orders = claimants.iter().filter(|order| order.index < index);
            self.first_order.claims.replace_orders(earlier_orders);
            return Ok(());
        } else if let Some(shard) = slow_shard {
            if std::mem::replace(&mut self.awaits_slow_shards, true) {
                unpaid_orders.for_each(|order| order.set_verdict(Verdict::Unproven(shard)));
            }
            return Ok(());
        } else if requirement.is_divisible()
            && (limit > expected_amount || !incoming_debits.is_empty())
        {
            limit
        } else {
            // Claimed funds count too, because their orders may not spend them.
            let debits = [incoming_debits, other_debits].concat();
            let other_funds = (balances.iter().map(|balance| balance.0))
                .chain(debits.iter().map(|(_, debit)| debit.amount.0))
                .fold(0, u128::saturating_add);
            self.complete_debits(debits).await?;
            if requirement.is_divisible() {
                self.first_order.claim_escrow((other_funds == 0).then_some(0));
            }
            for order in unpaid_orders.take_while(|order| !order.requirement.is_divisible()) {
                let guard = order.requirement.create_guard(Some(other_funds));
                order.set_verdict(Verdict::Guarded(guard));
            }
            return Ok(());
        };

        let mut shortfall = target_amount.saturating_sub(expected_amount);
        let transfers = sources.into_iter().map_while(|(free_amount, source)| {
            let (asset, amount) = (assets[&source], Amount(free_amount.min(shortfall)));
            shortfall -= amount.0;
            let transfer = Transfer { number: OrderNumber(0), source, destination, asset, amount };
            (amount.0 > 0).then_some((transfer, shards[&source].sequence))
        });
        let moves = self.execute_moves(Vec::from_iter(transfers));
        let (refused_sources, completions) =
            join(moves, self.complete_debits(incoming_debits)).await;
        self.refused_sources.extend(refused_sources?);
        completions
    }

    async fn complete_debits(
        &self,
        debits: Vec<(ShardId, RecentDebit)>,
    ) -> Result<(), ClientError> {
        let completions = debits.into_iter().map(|debit| self.account.complete_transfer(debit));
        join_all(completions).await.into_iter().collect()
    }

    /// Each transfer has the sequence number at which its source was read. Returns the sources that
    /// refuse. Moves nothing if the account is frozen in the destination, or has another owner in a source.
    async fn execute_moves(
        &self,
        transfers: Vec<(Transfer, Sequence)>,
    ) -> Result<Vec<ShardId>, ClientError> {
        let account = self.account;
        let checks = transfers.iter().map(|(transfer, _)| account.check_destination(transfer));
        let (checks, controls) =
            join(join_all(checks), account.get_controls(self.first_order.shard)).await;
        // The shard rejects the order, and the funds could not leave it.
        if controls?.value.is_frozen {
            self.first_order.set_verdict(Verdict::Unguarded);
            return Ok(Vec::new());
        }
        for ((transfer, _), result) in transfers.iter().zip(checks) {
            if let Err(ClientError::DifferentOwner(_)) = result {
                return Ok(vec![transfer.source]);
            }
            result?;
        }
        let moves =
            transfers.into_iter().map(|(transfer, sequence)| self.execute_move(transfer, sequence));
        join_all(moves).await.into_iter().filter_map(Result::transpose).collect()
    }

    /// Returns the source if it refuses. Does nothing if its read at `sequence` is outdated.
    async fn execute_move(
        &self,
        Transfer { source, destination, asset, amount, .. }: Transfer,
        sequence: Sequence,
    ) -> Result<Option<ShardId>, ClientError> {
        let action = Action::TransferOut { destination, asset, amount }
            .with_guard(FundsGuard::Debit { sequence });
        match self.account.without_chaining().submit_action(source, action).await {
            Ok(debit) => match debit.outcome() {
                Outcome::Rejected(RejectReason::InsufficientEscrow) => Ok(None),
                Outcome::Rejected(_) => Ok(Some(source)),
                _ => self.account.credit_transfer(&debit.to_receipt()).await.map(|_| None),
            },
            Err(ClientError::Submission { failure: SubmissionFailure::Unauthorized, .. }) => {
                Ok(Some(source))
            }
            Err(ClientError::NumberConflict(_)) => Ok(None),
            Err(error) if error.is_guard_skip() => Ok(None),
            Err(error) => Err(error),
        }
    }
}
