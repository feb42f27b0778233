//! What clients are told. These types are both the JSON objects and the stored records, so a
//! change needs a new store format version.

use super::command::{OrderType, Source, StopPrices, TimeInForce};
use super::state::describe_unknown_order;
use crate::error::{ApiError, ApiResult};
use crate::values::*;
use qcx_client::{MarketDirectory, Pair};
use qcx_protocol::codec::deserialize_last_field;
use qcx_protocol::event::{self, Action, Order, SelfTradePrevention, Side};
use qcx_protocol::outcome::{self, RejectReason, RemovalCause};
use qcx_protocol::stop::StopOrder;
use qcx_protocol::trade::TradeId;
use qcx_protocol::{Amount, PairId, Price, Quantity, ShardId, WideAmount};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OrderStatus {
    Open,
    PartiallyFilled,
    Filled,
    Cancelled,
    Replaced,
    Expired,
    Rejected,
}

/// An order as of the certified update `receipt_id`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OrderState {
    pub order_id: OrderId,
    /// `None` for an order that was not placed through a gateway.
    pub client_order_id: Option<Arc<str>>,
    pub source: Option<Source>,
    pub pair: Arc<str>,
    /// A change of the tick size gives the pair a new ID.
    pub pair_id: PairId,
    pub side: Side,
    #[serde(rename = "type")]
    pub order_type: OrderType,
    pub price: Option<WideAmount>,
    pub stop_price: Option<WideAmount>,
    pub take_profit_price: Option<WideAmount>,
    pub triggered_at: Option<Time>,
    /// The placed quantity less its reductions.
    pub quantity: WideAmount,
    /// The most that the order spends, if it is sized in the quote asset.
    pub quote_amount: Option<Amount>,
    pub time_in_force: TimeInForce,
    pub expire_time: Option<Time>,
    pub self_trade_prevention: SelfTradePrevention,
    pub status: OrderStatus,
    /// Why the venue removed or rejected the order.
    pub removal_cause: Option<RemovalCause>,
    pub reject_reason: Option<RejectReason>,
    pub open_quantity: WideAmount,
    pub filled_quantity: WideAmount,
    /// In the quote asset, without fees.
    pub filled_value: WideAmount,
    pub fees: WideAmount,
    pub rebates: WideAmount,
    /// Totals of the chain of orders that this order replaced.
    pub prior_filled_quantity: WideAmount,
    pub prior_filled_value: WideAmount,
    pub created_at: Time,
    pub updated_at: Time,
    pub receipt_id: ReceiptId,
}

impl OrderState {
    pub fn new(id: OrderId, order: &Order, pair: &Pair, time: Time, receipt_id: ReceiptId) -> Self {
        let (time_in_force, expire_time) = match order.time_in_force {
            event::TimeInForce::Gtc => (TimeInForce::Gtc, None),
            event::TimeInForce::Ioc => (TimeInForce::Ioc, None),
            event::TimeInForce::Fok => (TimeInForce::Fok, None),
            event::TimeInForce::PostOnly => (TimeInForce::PostOnly, None),
            event::TimeInForce::GoodTillTime(time) => (TimeInForce::Gtt, Some(Time(time))),
        };
        let quantity = WideAmount::from_steps(pair.lot_size, order.quantity.0);
        Self {
            order_id: id,
            client_order_id: None,
            source: None,
            pair: pair.name[..].into(),
            pair_id: pair.pair,
            side: order.side,
            order_type: order.price.map_or(OrderType::Market, |_| OrderType::Limit),
            price: order.price.map(|price| WideAmount::from_steps(pair.tick_size, price.0)),
            quantity,
            quote_amount: None,
            stop_price: None,
            take_profit_price: None,
            triggered_at: None,
            time_in_force,
            expire_time,
            self_trade_prevention: order.self_trade,
            status: OrderStatus::Open,
            removal_cause: None,
            reject_reason: None,
            open_quantity: quantity,
            filled_quantity: WideAmount::ZERO,
            filled_value: WideAmount::ZERO,
            fees: WideAmount::ZERO,
            rebates: WideAmount::ZERO,
            prior_filled_quantity: WideAmount::ZERO,
            prior_filled_value: WideAmount::ZERO,
            created_at: time,
            updated_at: time,
            receipt_id,
        }
    }

    pub fn set_stop(&mut self, stop_order: &StopOrder, pair: &Pair) {
        let convert_price = |Price(ticks)| WideAmount::from_steps(pair.tick_size, ticks);
        self.order_type = self.price.map_or(OrderType::StopMarket, |_| OrderType::StopLimit);
        self.stop_price = Some(convert_price(stop_order.stop_price));
        self.take_profit_price = stop_order.take_profit_price.map(convert_price);
    }

    /// Returns `None` unless it is a stop order that has not been triggered.
    pub fn get_stop_prices(&self, pair: &Pair) -> Option<StopPrices> {
        let count_ticks = |price: WideAmount| price.count_steps(pair.tick_size).map(Price);
        let stop_price = count_ticks(self.stop_price.filter(|_| self.triggered_at.is_none())?)?;
        Some((stop_price, self.take_profit_price.and_then(count_ticks)))
    }

    /// Returns the terms in ticks and lots, or `None` if `pair` is not the order's listing.
    pub fn to_order(&self, pair: &Pair) -> Option<Order> {
        let time_in_force = match self.time_in_force {
            TimeInForce::Gtc => event::TimeInForce::Gtc,
            TimeInForce::Ioc => event::TimeInForce::Ioc,
            TimeInForce::Fok => event::TimeInForce::Fok,
            TimeInForce::PostOnly => event::TimeInForce::PostOnly,
            TimeInForce::Gtt => event::TimeInForce::GoodTillTime(self.expire_time?.0),
        };
        let price = match self.price {
            Some(price) => Some(Price(price.count_steps(pair.tick_size)?)),
            None => None,
        };
        Some(Order {
            pair: self.pair_id,
            side: self.side,
            price,
            quantity: Quantity(self.quantity.count_steps(pair.lot_size)?),
            time_in_force,
            self_trade: self.self_trade_prevention,
        })
    }

    pub fn is_from_fix(&self) -> bool {
        self.source.as_ref().is_some_and(Source::is_fix)
    }

    pub fn is_open(&self) -> bool {
        matches!(self.status, OrderStatus::Open | OrderStatus::PartiallyFilled)
    }

    pub fn add_fill(&mut self, fill: &Fill) {
        self.open_quantity = self.open_quantity.checked_sub(fill.quantity).unwrap_or_default();
        self.filled_quantity = self.filled_quantity + fill.quantity;
        self.filled_value = self.filled_value + fill.value;
        self.fees = self.fees + fill.fee.into();
        self.rebates = self.rebates + fill.rebate.into();
        self.status = match self.open_quantity {
            WideAmount::ZERO => OrderStatus::Filled,
            _ => OrderStatus::PartiallyFilled,
        };
    }

    pub fn set_open_quantity(&mut self, open_quantity: WideAmount) {
        self.quantity = self.filled_quantity + open_quantity;
        self.open_quantity = open_quantity;
    }

    pub fn close(&mut self, status: OrderStatus) {
        (self.status, self.open_quantity) = (status, WideAmount::ZERO);
    }

    /// The filled quantity and value of this order and of the orders that it replaced.
    pub fn sum_chain_fills(&self) -> (WideAmount, WideAmount) {
        (
            self.prior_filled_quantity + self.filled_quantity,
            self.prior_filled_value + self.filled_value,
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Liquidity {
    Maker,
    Taker,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Fill {
    pub trade_id: TradeId,
    pub time: Time,
    pub header_time: Time,
    pub price: WideAmount,
    pub quantity: WideAmount,
    pub value: WideAmount,
    pub fee: Amount,
    pub rebate: Amount,
    pub liquidity: Liquidity,
}

impl Fill {
    pub fn new(
        (trade_id, fill): (TradeId, outcome::Fill),
        (time, header_time): (Time, Time),
        pair: &Pair,
        liquidity: Liquidity,
    ) -> Self {
        let tick_lot_count = u128::from(fill.price.0) * u128::from(fill.quantity.0);
        Self {
            trade_id,
            time,
            header_time,
            price: WideAmount::from_steps(pair.tick_size, fill.price.0),
            quantity: WideAmount::from_steps(pair.lot_size, fill.quantity.0),
            value: WideAmount::from_steps(
                pair.tick_lot_value().unwrap_or_default(),
                tick_lot_count,
            ),
            fee: fill.fee,
            rebate: Amount::ZERO,
            liquidity,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReportKind {
    Accepted,
    Fill,
    Reduced,
    Cancelled,
    Expired,
    /// The target of a replace is closed. `Accepted` follows for the new order.
    Replaced,
    Rejected,
    CancelRejected,
    ReplaceRejected,
    CancelledAll,
    CancelAllRejected,
    /// An event that concerns no order, such as a deposit.
    Other,
    /// A trade has reached the order's stop price. Its fills, cancellation or rejection follow.
    Triggered,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub kind: ReportKind,
    /// The account's own event that caused the report.
    pub request: Option<RequestInfo>,
    /// The order after the change.
    pub order: Option<OrderState>,
    pub fill: Option<Fill>,
    pub cancelled_count: Option<u64>,
    pub reject_reason: Option<RejectReason>,
    pub funds: Option<Box<FundsChange>>,
}

impl Report {
    pub fn new(kind: ReportKind, request: Option<RequestInfo>, order: Option<OrderState>) -> Self {
        let (fill, cancelled_count, reject_reason, funds) = Default::default();
        Self { kind, request, order, fill, cancelled_count, reject_reason, funds }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FundsKind {
    Deposit,
    DepositReversal,
    Withdrawal,
    TransferOut,
    TransferIn,
}

/// A change of the account's escrow that is not a trade.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FundsChange {
    pub kind: FundsKind,
    pub asset: String,
    pub amount: Amount,
    /// The destination of a withdrawal.
    pub address: Option<String>,
    /// The other end of a transfer.
    pub other_shard: Option<ShardId>,
}

impl FundsChange {
    /// `action` has succeeded in `shard`.
    pub fn from_action(
        action: &Action,
        shard: ShardId,
        directory: &MarketDirectory,
    ) -> Option<Self> {
        let create_change = |kind, asset, amount| {
            let asset = directory.format_asset(shard, asset);
            Self { kind, asset, amount, address: None, other_shard: None }
        };
        Some(match *action {
            Action::Deposit { asset, amount } => create_change(FundsKind::Deposit, asset, amount),
            Action::ReverseDeposit { asset, amount } => {
                create_change(FundsKind::DepositReversal, asset, amount)
            }
            Action::Withdraw { asset, amount, ref address } => Self {
                address: Some(address.clone()),
                ..create_change(FundsKind::Withdrawal, asset, amount)
            },
            Action::TransferOut { destination, asset, amount } => Self {
                other_shard: Some(destination),
                ..create_change(FundsKind::TransferOut, asset, amount)
            },
            Action::TransferIn(ref proof) | Action::ApprovedTransferIn(ref proof) => Self {
                kind: FundsKind::TransferIn,
                asset: proof.asset_name.clone(),
                amount: proof.amount,
                address: None,
                other_shard: Some(proof.source),
            },
            _ => return None,
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestInfo {
    pub event_id: OrderId,
    pub client_order_id: Option<Arc<str>>,
    /// The client order ID by which the request named its target.
    pub target_client_order_id: Option<Arc<str>>,
    pub source: Option<Source>,
}

/// The reports of one certified update of an account's feed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FeedUpdate {
    pub receipt_id: ReceiptId,
    /// When the shard executed the events and matched the trades.
    pub time: Time,
    /// The time of the certifying header, which is up to 1 s after `time`.
    pub header_time: Time,
    pub reports: Vec<Report>,
    /// See `ReceiptId::recovery_epoch`.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_last_field")]
    pub recovery_epoch: Option<std::num::NonZeroU64>,
}

/// The answer to a request that the venue executed and did not reject.
#[derive(Clone, Debug, Serialize)]
pub struct Completion {
    pub order: Option<OrderState>,
    pub fills: Vec<Fill>,
    pub cancelled_count: Option<u64>,
    pub receipt_id: ReceiptId,
    /// Whether an earlier request had the client order ID.
    pub duplicate: bool,
}

/// Yields each of the account's own events in `update` with its reports.
pub fn iter_event_reports(update: &FeedUpdate) -> impl Iterator<Item = (OrderId, &[Report])> {
    let get_event = |report: &Report| report.request.as_ref().map(|request| request.event_id);
    let chunks = update.reports.chunk_by(move |left, right| get_event(left) == get_event(right));
    chunks.filter_map(move |reports| Some((get_event(&reports[0])?, reports)))
}

pub fn summarize_reports(receipt_id: ReceiptId, reports: &[Report]) -> ApiResult<Completion> {
    if let Some((report, reason)) =
        reports.iter().find_map(|report| Some((report, report.reject_reason?)))
    {
        let error = match (report.kind, reason, &report.request) {
            (ReportKind::Other, RejectReason::UnknownTarget, Some(request)) => {
                describe_unknown_order(match &request.target_client_order_id {
                    Some(id) => format!("client:{id}"),
                    None => "with that order_id".to_owned(),
                })
            }
            _ => reason.into(),
        };
        return Err(ApiError { receipt_id: Some(receipt_id), ..error });
    }
    let cancelled_count = reports.iter().find_map(|report| report.cancelled_count);
    let last_report = reports.last().filter(|_| cancelled_count.is_none());
    Ok(Completion {
        order: last_report.and_then(|report| report.order.clone()),
        fills: reports.iter().filter_map(|report| report.fill).collect(),
        cancelled_count,
        receipt_id,
        duplicate: false,
    })
}
