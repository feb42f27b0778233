//! Funds the waiting orders of one shard and asset together, in rounds.
//!
//! A round reads the funds, and then either ends the funding of some orders or moves funds. So an
//! order is sent only after a read has shown its escrow, or that the account cannot pay.

use super::moves::MoveResult;
use super::plan::{AssetFunds, ClaimedAmounts, Plan, Source, plan_funding};
use super::queue::{FundingPosition, PricedOrder, Verdict};
use crate::client::snapshot::{Debit, ShardReads, iter_debits, select_uncredited};
use crate::client::totals::FAST_READ_TIMEOUT;
use crate::{Account, ClientError, ReadTimeout};
use futures_util::future::{Either, join, join_all, select, try_join, try_join_all};
use qcx_protocol::funds::ShardFunds;
use qcx_protocol::outcome::RejectReason;
use qcx_protocol::query::QueryError;
use qcx_protocol::{AssetId, Sequence, ShardId};
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;

fn get_available(funds: &ShardFunds, asset: AssetId) -> u128 {
    let balance = funds.balances.iter().find(|balance| balance.asset == asset);
    balance.map_or(0, |balance| balance.available.0)
}

/// The shards that a round could not read.
#[derive(Default)]
struct UnreadShards {
    slow: Option<ShardId>,
    denied: Vec<ShardId>,
}

/// The funding that the first order of a queue performs, for itself and its successors.
pub(super) struct Funding<'a> {
    account: &'a Account,
    first_order: &'a Arc<PricedOrder>,
    /// The shards whose funds the account cannot use.
    refused_sources: BTreeSet<ShardId>,
    /// The shards with funds that this key may not move.
    forbidden_sources: BTreeSet<ShardId>,
    /// The debits that this client cannot credit, by source and sequence number.
    uncreditable_debits: BTreeSet<(ShardId, Sequence)>,
    awaits_slow_shards: bool,
    has_moved_funds: bool,
}

impl<'a> Funding<'a> {
    pub fn new(account: &'a Account, first_order: &'a Arc<PricedOrder>) -> Self {
        let (refused_sources, forbidden_sources, awaits_slow_shards, has_moved_funds) =
            Default::default();
        Self {
            account,
            first_order,
            refused_sources,
            forbidden_sources,
            uncreditable_debits: BTreeSet::new(),
            awaits_slow_shards,
            has_moved_funds,
        }
    }

    pub async fn run_rounds(mut self, position: &FundingPosition) -> Result<Verdict, ClientError> {
        loop {
            // A skipped order returns to its position, so a predecessor can appear at any time.
            if let Some(turn) = position.watch_predecessors() {
                let timeout = pin!(self.account.client.wait_for_deadline());
                if let Either::Right(_) = select(turn, timeout).await {
                    return Err(ReadTimeout::default().into());
                }
            }
            if let Some(&verdict) = self.first_order.verdict.get() {
                return Ok(verdict);
            }
            self.run_round(position).await.map_err(|error| match error {
                _ if self.has_moved_funds && error.is_denial() => {
                    ClientError::PartialFunding(Box::new(error))
                }
                _ => error,
            })?;
        }
    }

    async fn run_round(&mut self, position: &FundingPosition) -> Result<(), ClientError> {
        let PricedOrder { shard, requirement, claims, .. } = &**self.first_order;
        // An order that ends after this line still counts, whether or not a read includes it.
        let mut claimants = claims.list_orders();
        claimants.retain(|order| order.shard != *shard || order.is_ready());
        let funds = self.account.with_concealed_reads().read_funds(*shard, Vec::new()).await?.value;
        let available = get_available(&funds, requirement.asset);
        // Whatever is covered without a read of a book must not cause one.
        claim_covered_orders(&claimants, &position.list_batch(claims), available);
        if !self.first_order.is_ready() {
            let batch = self.list_priced_batch(position, &claimants).await?;
            claim_covered_orders(&claimants, &batch, available);
        }
        if self.first_order.is_ready() {
            return Ok(());
        }
        // The reads prove nothing about an order that is called after they have started.
        let end_index = self.account.client.shared.funding.get_next_index();
        let (shards, mut unread) = self.read_reachable_shards().await?;
        let mut batch = self.list_priced_batch(position, &claimants).await?;
        batch.retain(|order| order.index < end_index);
        let (funds, has_executions) = try_join(
            self.collect_funds(&shards, &mut unread),
            self.remove_executed_orders(&claimants, &batch),
        )
        .await?;
        let Some(funds) = funds.filter(|_| !has_executions && !self.first_order.is_ready()) else {
            return Ok(());
        };
        let plan = plan_funding(&funds, self.add_new_claimants(claimants), &batch);
        let AssetFunds { incoming_debits, other_debits, .. } = funds;
        match plan {
            Plan::Move(moves) => self.execute_moves(moves, incoming_debits).await,
            Plan::Wait => {
                self.execute_moves(Vec::new(), [incoming_debits, other_debits].concat()).await
            }
            Plan::Incomplete(count) => self.resolve_unread_shards(unread, &batch[..count]).await,
            Plan::Unpayable => self.execute_moves(Vec::new(), incoming_debits).await,
        }
    }

    /// Adds the claims that the rounds of other shards have made since `claimants` was listed.
    fn add_new_claimants(&self, mut claimants: Vec<Arc<PricedOrder>>) -> Vec<Arc<PricedOrder>> {
        let PricedOrder { shard, claims, .. } = &**self.first_order;
        claimants.extend(claims.list_orders().into_iter().filter(|order| order.shard != *shard));
        claimants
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
        let requirements = Vec::from_iter(orders.map(|order| &order.requirement));
        self.account.price_market_buys(position.shard, requirements).await?;
        Ok(batch)
    }

    /// Only the destination must answer.
    fn create_reader(&self, shard: ShardId) -> Account {
        let timeout = self.account.client.get_remaining_timeout() / 3;
        match (shard == self.first_order.shard, self.awaits_slow_shards) {
            (true, _) => self.account.clone(),
            (false, true) => self.account.limit_timeout(timeout),
            (false, false) => self.account.limit_timeout(timeout.min(FAST_READ_TIMEOUT)),
        }
    }

    /// Also returns the order's asset in each shard that holds it or lists a debit of it.
    async fn read_source(
        &self,
        shard: ShardId,
    ) -> Result<(crate::Verified<ShardFunds>, Option<AssetId>), ClientError> {
        let reader = self.create_reader(shard);
        let funds = reader.read_funds(shard, Vec::new()).await?;
        let ShardFunds { balances, transfers, .. } = &funds.value;
        let mut assets = BTreeSet::from_iter(balances.iter().map(|balance| balance.asset));
        assets.extend(transfers.debits.iter().map(|debit| debit.asset));
        for asset in assets {
            let name = reader.get_asset_name(shard, asset).await?;
            if name.eq_ignore_ascii_case(&self.first_order.requirement.asset_name) {
                return Ok((funds, Some(asset)));
            }
        }
        Ok((funds, None))
    }

    async fn read_reachable_shards(&self) -> Result<(ReadShards, UnreadShards), ClientError> {
        let mut ids = Vec::from_iter(self.account.client.iter_shards());
        ids.retain(|shard| !self.refused_sources.contains(shard));
        let results = join_all(ids.iter().map(|&shard| self.read_source(shard))).await;
        let (mut shards, mut unread) = (ReadShards::default(), UnreadShards::default());
        for (shard, result) in ids.into_iter().zip(results) {
            match result {
                Ok((funds, asset)) => {
                    shards.funds.insert(shard, funds);
                    shards.assets.extend(asset.map(|asset| (shard, asset)));
                }
                Err(error) if shard == self.first_order.shard => return Err(error),
                Err(error) if error.is_denial() => unread.denied.push(shard),
                Err(_) => unread.slow = Some(shard),
            }
        }
        Ok((shards, unread))
    }

    /// Returns `None` if too many credits have followed the reads of `shards`.
    async fn collect_funds(
        &self,
        ReadShards { funds: shards, assets }: &ReadShards,
        unread: &mut UnreadShards,
    ) -> Result<Option<AssetFunds>, ClientError> {
        let destination = self.first_order.shard;
        let mut debits = Vec::from_iter(iter_debits(shards));
        debits.retain(|&(source, debit)| {
            assets.get(&source) == Some(&debit.asset)
                && !self.uncreditable_debits.contains(&(source, debit.sequence))
        });
        let read =
            |shard, ids| async move { self.create_reader(shard).read_funds(shard, ids).await };
        let mut selections = Vec::new();
        for (&shard, funds) in shards {
            selections.push(select_uncredited(shard, &funds.value, &debits, read));
        }
        let mut funds = AssetFunds::default();
        for ((&shard, read), result) in shards.iter().zip(join_all(selections).await) {
            let available = assets.get(&shard).map_or(0, |&id| get_available(&read.value, id));
            match result {
                Ok(None) => return Ok(None),
                Ok(Some(debits)) if shard == destination => {
                    (funds.available, funds.incoming_debits) = (available, debits);
                }
                Err(error) if shard == destination => return Err(error),
                Ok(Some(debits)) => {
                    funds.other_debits.extend(debits);
                    if available > 0 && !self.forbidden_sources.contains(&shard) {
                        let (asset, sequence) = (assets[&shard], read.sequence);
                        funds.sources.push(Source { shard, asset, available, sequence });
                    }
                }
                Err(_) => unread.slow = Some(shard),
            }
        }
        funds.is_complete =
            unread.slow.is_none() && unread.denied.is_empty() && self.forbidden_sources.is_empty();
        Ok(Some(funds))
    }

    /// Returns whether any order of the destination has executed. Otherwise the preceding reads
    /// reflect none of them.
    async fn remove_executed_orders(
        &self,
        claimants: &[Arc<PricedOrder>],
        batch: &[Arc<PricedOrder>],
    ) -> Result<bool, ClientError> {
        let mut checks = Vec::new();
        for order in claimants.iter().chain(batch) {
            if order.shard == self.first_order.shard {
                checks.push(async move {
                    let has_executed = order.identity.has_executed(self.account).await?;
                    if has_executed {
                        order.set_verdict(Verdict::Unguarded);
                        order.claims.remove_order(order.index);
                    }
                    Ok::<_, ClientError>(has_executed)
                });
            }
        }
        Ok(try_join_all(checks).await?.contains(&true))
    }

    /// The shards that this round could use cannot pay for `orders`. Fails, or prepares a round that
    /// can use more.
    async fn resolve_unread_shards(
        &mut self,
        unread: UnreadShards,
        orders: &[Arc<PricedOrder>],
    ) -> Result<(), ClientError> {
        if let Some(shard) = unread.slow {
            if std::mem::replace(&mut self.awaits_slow_shards, true) {
                orders.iter().for_each(|order| order.set_verdict(Verdict::Unproven(shard)));
            }
            return Ok(());
        }
        if unread.denied.is_empty()
            && let Some(&shard) = self.forbidden_sources.first()
        {
            return Err(ClientError::MissingWithdrawScope(shard));
        }
        let (account, ids) = (self.account, [self.account.id()]);
        let get_owner = |shard| account.client.get_owner_keys(shard, &ids);
        let entries = (unread.denied.iter()).map(|&shard| {
            account.read_with_entry(shard, move || account.read_funds(shard, vec![]))
        });
        let mut has_progress = false;
        for (&shard, result) in unread.denied.iter().zip(join_all(entries).await) {
            match result {
                Err(error) if error.is_denial() => {
                    let (owner, expected) =
                        try_join(get_owner(shard), get_owner(self.first_order.shard)).await?;
                    has_progress |= owner != expected && self.refused_sources.insert(shard);
                }
                result => has_progress = result.map(|_| true)?,
            }
        }
        if has_progress { Ok(()) } else { Err(QueryError::Unauthorized.into()) }
    }

    /// Also completes `debits`.
    async fn execute_moves(
        &mut self,
        moves: Vec<(Source, u128)>,
        debits: Vec<Debit>,
    ) -> Result<(), ClientError> {
        let (account, destination) = (self.account, self.first_order.shard);
        let execution = async {
            if moves.is_empty() {
                return Ok(Vec::new());
            }
            let obstacles = account.check_moves(destination, &moves).await?;
            if !obstacles.is_empty() {
                return Ok(obstacles);
            }
            let results = moves.iter().map(|&entry| account.execute_move(destination, entry));
            self.has_moved_funds = true;
            join_all(results).await.into_iter().collect::<Result<_, _>>()
        };
        let completions = join_all(debits.iter().map(|&debit| account.complete_transfer(debit)));
        let (results, completions) = join(execution, completions).await;
        for result in results? {
            match result {
                MoveResult::Ended => {}
                MoveResult::Refused(source) => _ = self.refused_sources.insert(source),
                MoveResult::Forbidden(source) => _ = self.forbidden_sources.insert(source),
                MoveResult::FrozenDestination => self.first_order.set_verdict(Verdict::Unguarded),
            }
        }
        for ((source, debit), result) in debits.into_iter().zip(completions) {
            match result {
                Err(error) if is_final_credit_failure(&error) => {
                    self.uncreditable_debits.insert((source, debit.sequence));
                }
                result => result?,
            }
        }
        Ok(())
    }
}

/// Whether a repetition of the credit would fail again, as one that needs the custodians does.
fn is_final_credit_failure(error: &ClientError) -> bool {
    match error {
        ClientError::TransferRejected { reason, .. } => {
            *reason != RejectReason::FutureTransferEpoch
        }
        ClientError::RefundIncomplete(cause) => is_final_credit_failure(cause),
        error => error.is_pruned() || matches!(error, ClientError::InvalidTransferReceipt),
    }
}

/// The shards that a round has read.
#[derive(Default)]
struct ReadShards {
    funds: ShardReads,
    /// The order's asset, in the shards whose funds name it.
    assets: BTreeMap<ShardId, AssetId>,
}

/// Ends the funding of the leading orders of `batch` for which `available` is known to suffice.
fn claim_covered_orders(
    claimants: &[Arc<PricedOrder>],
    batch: &[Arc<PricedOrder>],
    available: u128,
) {
    let mut claimed = ClaimedAmounts::new(claimants);
    for order in batch {
        match order.requirement.find_known_amount() {
            Some(amount) if claimed.add_amount(order, amount, available) => {
                order.requirement.set_amount(amount);
                order.claim_escrow(None);
            }
            _ => break,
        }
    }
}
