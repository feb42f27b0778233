//! Moves the escrow that an order lacks from the account's other shards.

use super::held_event::HeldEvent;
use super::totals::FundsSnapshot;
use super::{Account, Transfer};
use crate::{ClientError, Execution, Pair};
use futures_channel::oneshot;
use futures_util::FutureExt;
use futures_util::future::{Shared, join, join_all, try_join};
use qcx_protocol::event::{Action, Authorizer, Event, Side};
use qcx_protocol::funds::ShardFunds;
use qcx_protocol::market_data::DepthLevel;
use qcx_protocol::outcome::Outcome;
use qcx_protocol::query::AccountQuery;
use qcx_protocol::receipt::Receipt;
use qcx_protocol::*;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

/// The numbers of the debits that fund orders start here.
const MIN_FUNDING_NUMBER: u64 = 1 << 63;
/// It is below 2^63, and near no power of 2 or 10, so order numbers with prefixes do not collide.
const FUNDING_NUMBER_MODULUS: u128 = 8_539_734_222_673_567_063;
const MAX_PRICED_LEVELS: u32 = 1000;
/// The book can move before a market buy executes.
const MARKET_BUY_MARGIN_PPM: u32 = 10_000;

/// What funding needs to know about the identity of an order, which is a number in the SDK and a
/// client order ID in the gateway.
pub trait FundedOrder: Sync {
    /// Whether the order has an outcome, as of a time after the call.
    fn has_executed(&self) -> impl Future<Output = Result<bool, ClientError>> + Send;

    /// Executes the debit of `transfer` under an ID that depends only on the order and the source,
    /// instead of `transfer.number`. Returns the receipt of the event that has this ID, if any.
    fn execute_debit(
        &self,
        transfer: Transfer,
    ) -> impl Future<Output = Result<Option<Receipt>, ClientError>> + Send;
}

/// Coordinates one client's funded orders that spend one asset of one account.
#[derive(Default)]
pub(super) struct AssetClaims {
    /// Held while an order is being funded.
    turn: futures_util::lock::Mutex<()>,
    /// The cost of each funded order that has no outcome yet, with its shard.
    costs: Mutex<Vec<(ShardId, u128)>>,
}

pub(super) type ClaimTable = BTreeMap<(AccountId, String), Weak<AssetClaims>>;

/// Resolves when the last `FundingPosition` of an account in a shard is dropped.
pub(super) type PositionTable = BTreeMap<(AccountId, ShardId), oneshot::Receiver<()>>;

/// An order's position among the account's funded orders in its shard. Orders execute in call
/// order, so one that is funded early could expire behind the others, or take their funds.
/// Drop it once the funding has ended.
pub struct FundingPosition {
    shard: ShardId,
    predecessor_end: Option<Shared<oneshot::Receiver<()>>>,
    _end: oneshot::Sender<()>,
}

/// Keeps other funded orders from counting on an order's escrow. Drop it once the order has ended.
pub struct FundingClaim {
    claims: Arc<AssetClaims>,
    cost: (ShardId, u128),
}

impl AssetClaims {
    fn lock_costs(&self) -> MutexGuard<'_, Vec<(ShardId, u128)>> {
        self.costs.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for FundingClaim {
    fn drop(&mut self) {
        let mut costs = self.claims.lock_costs();
        if let Some(index) = costs.iter().position(|cost| *cost == self.cost) {
            costs.swap_remove(index);
        }
    }
}

/// The escrow that an order needs in its shard.
struct Requirement {
    shard: ShardId,
    asset: AssetId,
    asset_name: String,
    amount: u128,
    /// Whether less than `amount` is of use, as it is to a market buy.
    is_divisible: bool,
}

fn add_rate(amount: u128, rate_ppm: u32) -> u128 {
    let (rate, million) = (u128::from(rate_ppm), 1_000_000);
    amount.saturating_add(amount / million * rate + amount % million * rate / million)
}

fn get_available(funds: &ShardFunds, asset: AssetId) -> u128 {
    let balance = funds.balances.iter().find(|balance| balance.asset == asset);
    balance.map_or(0, |balance| balance.available.0)
}

fn sum_claims(costs: &[(ShardId, u128)], shard: ShardId) -> u128 {
    let costs = costs.iter().filter(|cost| cost.0 == shard);
    costs.fold(0, |sum, cost| cost.1.saturating_add(sum))
}

/// Returns the sum of ticks × lots of the first `lot_count` lots of `asks`.
fn sum_ask_values(asks: &[DepthLevel], mut lot_count: u128) -> u128 {
    asks.iter().fold(0, |sum: u128, level| {
        let filled_count = level.lot_count.min(lot_count);
        lot_count -= filled_count;
        sum.saturating_add(filled_count * u128::from(level.price.0))
    })
}

/// An order's number is unique only in its shard, so the debit's number includes `destination`.
/// It grows with `order_number`, because a source refuses numbers below a rising floor.
fn derive_debit_number(
    order_number: OrderNumber,
    destination: ShardId,
    shard_count: usize,
) -> OrderNumber {
    let index = u128::from(order_number.0) * shard_count as u128 + u128::from(destination.0);
    OrderNumber(MIN_FUNDING_NUMBER + (index % FUNDING_NUMBER_MODULUS) as u64)
}

struct NumberedOrder<'a> {
    account: &'a Account,
    shard: ShardId,
    number: OrderNumber,
}

impl FundedOrder for NumberedOrder<'_> {
    async fn has_executed(&self) -> Result<bool, ClientError> {
        let query =
            AccountQuery::OrderStatus { authorizer: Authorizer::Account, number: self.number };
        let status = self.account.read_state(self.shard, query).await?.value;
        Ok(status != query::QueryResult::OrderStatus(query::OrderStatus::Unused))
    }

    async fn execute_debit(&self, transfer: Transfer) -> Result<Option<Receipt>, ClientError> {
        let Transfer { source, destination, asset, amount, .. } = transfer;
        let shard_count = self.account.client.iter_shards().count();
        let number = derive_debit_number(self.number, destination, shard_count);
        let event = Event::new(number, Action::TransferOut { destination, asset, amount });
        let debit = self.account.without_chaining().submit_event(source, event).await?;
        Ok(matches!(debit.outcome(), Outcome::TransferredOut { .. }).then(|| debit.to_receipt()))
    }
}

impl Account {
    /// Like `submit_event` for a `Place` or a `BuyWithQuote`, but first enters `shard` and moves
    /// there what the order lacks. The order has its position in call order from the first poll.
    ///
    /// After an error, call it again with the same number. That completes an interrupted move, and
    /// no shard is debited twice for one number.
    pub async fn submit_funded_event(
        &self,
        shard: ShardId,
        mut event: Event,
    ) -> Result<Execution, ClientError> {
        let account = self.start_timeout();
        if let Some(bot) = self.bot {
            event = event.with_bot(bot);
        }
        let held_order = HeldEvent::new(&account, shard, event.clone());
        let _claim = account.fund_event(shard, &event).await?;
        held_order.send_event().await
    }

    /// The first step of `submit_funded_event`.
    pub async fn fund_event(
        &self,
        shard: ShardId,
        event: &Event,
    ) -> Result<Option<FundingClaim>, ClientError> {
        let (account, number) = (self.start_timeout(), event.number);
        let order = NumberedOrder { account: &account, shard, number };
        let position = account.reserve_funding_position(shard);
        (account.fund_order(&position, &event.action, &order).await)
            .map_err(|cause| ClientError::FundingIncomplete { number, cause: Box::new(cause) })
    }

    /// Call it in the order in which the orders were submitted to `shard`.
    pub fn reserve_funding_position(&self, shard: ShardId) -> FundingPosition {
        let (sender, receiver) = oneshot::channel();
        let positions = &self.client.shared.funding_positions;
        let mut table = positions.lock().unwrap_or_else(PoisonError::into_inner);
        let predecessor_end = table.insert((self.id(), shard), receiver).map(FutureExt::shared);
        FundingPosition { shard, predecessor_end, _end: sender }
    }

    /// Like `fund_event`, for an order with another kind of ID. It moves nothing if the account
    /// cannot pay for a limit order or a sell in full, and returns `None` if `action` spends nothing.
    pub async fn fund_order(
        &self,
        position: &FundingPosition,
        action: &Action,
        order: &impl FundedOrder,
    ) -> Result<Option<FundingClaim>, ClientError> {
        let (account, shard) = (self.start_timeout(), position.shard);
        let entry = async {
            match account.read_with_entry(shard, || account.get_summary(shard)).await {
                // The order itself gets the shard's answer.
                Err(error) if error.is_denial() => Ok(false),
                result => result.map(|_| true),
            }
        };
        let reads = try_join(entry, account.compute_requirement(shard, action)).await?;
        let (true, Some(requirement)) = reads else { return Ok(None) };
        if let Some(predecessor_end) = position.predecessor_end.clone() {
            // Nothing is sent on the channel, so its result is always `Canceled`.
            let _ = predecessor_end.await;
        }
        let claims = account.get_claims(&requirement.asset_name);
        let _turn = claims.turn.lock().await;
        let claim = FundingClaim { claims: claims.clone(), cost: (shard, requirement.amount) };
        claims.lock_costs().push(claim.cost);
        loop {
            let costs = claims.lock_costs().clone();
            let funds = account.read_funds(shard, Vec::new()).await?;
            if get_available(&funds.value, requirement.asset) >= sum_claims(&costs, shard) {
                break;
            }
            let snapshot = account.read_reachable_shards(shard).await?;
            // Otherwise a repetition would replace the escrow that the order has spent.
            if order.has_executed().await? {
                break;
            }
            // An order that has ended since would count twice. No claim is added during a turn.
            if claims.lock_costs().len() == costs.len() {
                account.move_shortfall(&requirement, &costs, snapshot, order).await?;
                break;
            }
        }
        Ok(Some(claim))
    }

    fn get_claims(&self, asset_name: &str) -> Arc<AssetClaims> {
        let mut table = self.client.shared.claims.lock().unwrap_or_else(PoisonError::into_inner);
        let entry = table.entry((self.id(), asset_name.to_ascii_uppercase())).or_default();
        let claims = entry.upgrade().unwrap_or_default();
        *entry = Arc::downgrade(&claims);
        claims
    }

    async fn compute_requirement(
        &self,
        shard: ShardId,
        action: &Action,
    ) -> Result<Option<Requirement>, ClientError> {
        let Some(operands) = action.get_trading_operands() else { return Ok(None) };
        let listings = self.client.get_markets(shard).await?.value.listings;
        let directory = self.client.get_directory();
        let listing = listings.iter().find(|listing| listing.market.pair == operands.pair);
        let Some((listing, pair)) = listing.zip(directory.get_pair(shard, operands.pair)) else {
            return Ok(None);
        };
        let Pair { market, base_name, quote_name } = pair;
        let (maker_fee_ppm, taker_fee_ppm) =
            (listing.rules.maker_fee_ppm, listing.rules.taker_fee_ppm);
        let tick_lot_value = market.tick_lot_value().unwrap_or_default().0;
        let (side, amount, is_divisible) = match *action {
            Action::BuyWithQuote { amount, .. } => (Side::Buy, amount.0, false),
            Action::Place(order) => match (order.side, order.price, u128::from(order.quantity.0)) {
                (Side::Sell, _, lot_count) => {
                    (Side::Sell, market.lot_size.0.saturating_mul(lot_count), false)
                }
                (Side::Buy, Some(price), lot_count) => {
                    let notional = tick_lot_value.saturating_mul(u128::from(price.0) * lot_count);
                    (Side::Buy, add_rate(notional, maker_fee_ppm.max(taker_fee_ppm)), false)
                }
                (Side::Buy, None, lot_count) => {
                    let asks = self.client.get_depth(pair, MAX_PRICED_LEVELS).await?.value.asks;
                    let notional = tick_lot_value.saturating_mul(sum_ask_values(&asks, lot_count));
                    (Side::Buy, add_rate(notional, taker_fee_ppm + MARKET_BUY_MARGIN_PPM), true)
                }
            },
            _ => return Ok(None),
        };
        let (asset, asset_name) = match side {
            Side::Buy => (market.quote, quote_name.clone()),
            Side::Sell => (market.base, base_name.clone()),
        };
        Ok(Some(Requirement { shard, asset, asset_name, amount, is_divisible }))
    }

    /// A shard that is slow, or that denies the read, is no source. Only `target` must answer.
    async fn read_reachable_shards(&self, target: ShardId) -> Result<FundsSnapshot, ClientError> {
        let reader = self.with_timeout(self.client.get_remaining_timeout() / 3);
        let reads = self.client.iter_shards().map(|shard| {
            if shard == target { self } else { &reader }.read_funds(shard, Vec::new())
        });
        let mut shards = BTreeMap::new();
        for (shard, result) in self.client.iter_shards().zip(join_all(reads).await) {
            match result {
                Ok(funds) => _ = shards.insert(shard, funds),
                Err(error) if shard == target => return Err(error),
                Err(_) => {}
            }
        }
        self.complete_snapshot(shards).await
    }

    /// The plan depends only on `snapshot`, so concurrent attempts choose the same debits.
    async fn move_shortfall(
        &self,
        requirement: &Requirement,
        costs: &[(ShardId, u128)],
        FundsSnapshot { shards, mut uncredited_debits }: FundsSnapshot,
        order: &impl FundedOrder,
    ) -> Result<(), ClientError> {
        let destination = requirement.shard;
        let (mut assets, mut sources) = (BTreeMap::new(), Vec::new());
        for (&shard, funds) in &shards {
            for balance in &funds.value.balances {
                let name = self.get_asset_name(shard, balance.asset).await?;
                if shard != destination && name.eq_ignore_ascii_case(&requirement.asset_name) {
                    assets.insert(shard, balance.asset);
                    sources.push((
                        balance.available.0.saturating_sub(sum_claims(costs, shard)),
                        shard,
                    ));
                }
            }
        }
        uncredited_debits.retain(|(source, debit)| {
            debit.destination == destination && assets.get(source) == Some(&debit.asset)
        });
        let available = get_available(&shards[&destination].value, requirement.asset);
        let mut shortfall = (uncredited_debits.iter())
            .fold(sum_claims(costs, destination).saturating_sub(available), |rest, (_, debit)| {
                rest.saturating_sub(debit.amount.0)
            });
        sources.sort_unstable_by(|left, right| right.cmp(left));
        let mut transfers = Vec::new();
        for (free_amount, source) in sources {
            let (number, asset, amount) =
                (OrderNumber(0), assets[&source], Amount(free_amount.min(shortfall)));
            let transfer = Transfer { number, source, destination, asset, amount };
            if amount.0 == 0 {
                break;
            }
            match self.check_destination(&transfer).await {
                Ok(()) => transfers.push(transfer),
                Err(ClientError::DifferentOwner(_)) => continue,
                Err(error) => return Err(error),
            }
            shortfall -= amount.0;
        }
        if shortfall > 0 && !requirement.is_divisible {
            transfers.clear();
        }
        let moves = transfers.into_iter().map(|transfer| self.execute_move(transfer, order));
        let completions = uncredited_debits.into_iter().map(|debit| self.complete_transfer(debit));
        let (moves, completions) = join(join_all(moves), join_all(completions)).await;
        moves.into_iter().chain(completions).collect()
    }

    async fn execute_move(
        &self,
        transfer: Transfer,
        order: &impl FundedOrder,
    ) -> Result<(), ClientError> {
        match order.execute_debit(transfer).await? {
            Some(receipt) => self.credit_transfer(&receipt).await.map(drop),
            None => Ok(()),
        }
    }
}
