//! The parameters of trading requests, which REST and WebSocket share.

use super::extractors::to_invalid_request;
use crate::error::ApiResult;
use crate::orders::{
    Command, OrderReference, OrderTerms, OrderType, Request, StopTerms, TimeInForce,
};
use crate::values::Time;
use qcx_protocol::event::{SelfTradePrevention, Side};
use qcx_protocol::{Amount, ShardId, Timestamp};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

pub fn convert_time(field: &str, time: jiff::Timestamp) -> ApiResult<Time> {
    Time::from_utc(time).ok_or_else(|| {
        to_invalid_request(format!("{field} is not between the years 1970 and 2554"))
    })
}

pub fn convert_time_range(
    start_time: Option<jiff::Timestamp>,
    end_time: Option<jiff::Timestamp>,
) -> ApiResult<std::ops::Range<Time>> {
    let start =
        start_time.map_or(Ok(Time(Timestamp::ZERO)), |time| convert_time("start_time", time))?;
    let end = end_time.map_or(Ok(Time(Timestamp::MAX)), |time| convert_time("end_time", time))?;
    (start <= end)
        .then_some(start..end)
        .ok_or_else(|| to_invalid_request("start_time is after end_time"))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlaceOrder {
    client_order_id: Arc<str>,
    deadline: Option<jiff::Timestamp>,
    pair: String,
    side: Side,
    #[serde(default, rename = "type")]
    order_type: OrderType,
    price: Option<Amount>,
    stop_price: Option<Amount>,
    take_profit_price: Option<Amount>,
    quantity: Option<Amount>,
    quote_amount: Option<Amount>,
    time_in_force: Option<TimeInForce>,
    expire_time: Option<jiff::Timestamp>,
    #[serde(default)]
    self_trade_prevention: SelfTradePrevention,
    #[serde(default)]
    auto_fund: bool,
}

impl PlaceOrder {
    pub fn into_request(self) -> ApiResult<Request> {
        let convert_expiry = |time| convert_time("expire_time", time);
        let terms = OrderTerms {
            pair: self.pair,
            side: self.side,
            order_type: self.order_type,
            price: self.price,
            quantity: self.quantity.unwrap_or_default(),
            time_in_force: self.time_in_force,
            expire_time: self.expire_time.map(convert_expiry).transpose()?,
            self_trade_prevention: self.self_trade_prevention,
            stop: StopTerms::new(self.stop_price, self.take_profit_price),
        };
        let command = match (self.quantity, self.quote_amount) {
            (Some(_), None) => Command::Place(terms),
            (None, Some(amount)) => terms.into_quote_buy(amount).ok_or_else(|| {
                to_invalid_request("quote_amount requires a market buy with time_in_force ioc")
            })?,
            _ => {
                return Err(to_invalid_request(
                    "exactly one of `quantity` and `quote_amount` is required",
                ));
            }
        };
        Ok(Request {
            deadline: self.deadline,
            is_auto_funded: self.auto_fund,
            ..Request::new(Some(self.client_order_id), command)
        })
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplaceOrder {
    client_order_id: Arc<str>,
    deadline: Option<jiff::Timestamp>,
    pair: Option<String>,
    price: Option<Amount>,
    stop_price: Option<Amount>,
    take_profit_price: Option<Amount>,
    quantity: Amount,
    expected_open_quantity: Option<Amount>,
}

impl ReplaceOrder {
    pub fn into_request(self, target: OrderReference) -> Request {
        let Self {
            client_order_id, deadline, pair, quantity, stop_price, take_profit_price, ..
        } = self;
        let command =
            match (self.price, self.expected_open_quantity, stop_price.or(take_profit_price)) {
                (Some(price), Some(open_quantity), None) => {
                    Command::ConditionalReplace { target, price, quantity, open_quantity }
                }
                (Some(price), None, None) => Command::Replace { target, price, quantity },
                (price, open_quantity, _) => Command::PartialReplace {
                    target,
                    price,
                    quantity,
                    stop_price,
                    take_profit_price,
                    open_quantity,
                },
            };
        Request { target_pair: pair, deadline, ..Request::new(Some(client_order_id), command) }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReduceOrder {
    client_order_id: Arc<str>,
    deadline: Option<jiff::Timestamp>,
    pair: Option<String>,
    quantity: Amount,
}

impl ReduceOrder {
    pub fn into_request(self, target: OrderReference) -> Request {
        let command = Command::Reduce { target, quantity: self.quantity };
        Request {
            client_order_id: Some(self.client_order_id),
            command,
            target_pair: self.pair,
            deadline: self.deadline,
            is_auto_funded: false,
            is_retransmission: false,
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CancelOrder {
    client_order_id: Option<Arc<str>>,
    deadline: Option<jiff::Timestamp>,
    pair: Option<String>,
}

impl CancelOrder {
    pub fn into_request(self, target: OrderReference) -> Request {
        let Self { client_order_id, deadline, pair: target_pair } = self;
        Request { target_pair, deadline, ..Request::new(client_order_id, Command::Cancel(target)) }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CancelAllOrders {
    client_order_id: Option<Arc<str>>,
    deadline: Option<jiff::Timestamp>,
    pair: Option<String>,
}

pub enum MassCancellation {
    OnePair(Box<Request>),
    /// With the client order ID.
    AllPairs(Option<Arc<str>>),
}

/// The answer to `MassCancellation::AllPairs`, which has no single receipt.
#[derive(Serialize)]
pub struct CancelledOrders {
    pub cancelled_count: u64,
}

impl CancelAllOrders {
    pub fn into_cancellation(self) -> ApiResult<MassCancellation> {
        let Self { client_order_id, deadline, pair } = self;
        match pair.map(|pair| Command::CancelAll { pair }) {
            Some(command) => {
                let request = Request { deadline, ..Request::new(client_order_id, command) };
                Ok(MassCancellation::OnePair(request.into()))
            }
            None if deadline.is_some() => Err(to_invalid_request("a deadline requires a pair")),
            None => Ok(MassCancellation::AllPairs(client_order_id)),
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SetDeadManSwitch {
    shard: ShardId,
    /// Required, so that an omission does not disarm the switch.
    #[serde(deserialize_with = "Option::deserialize")]
    timeout_ms: Option<u32>,
}

impl SetDeadManSwitch {
    pub fn into_request(self) -> Request {
        let Self { shard, timeout_ms } = self;
        Request::new(None, Command::SetDeadManSwitch { shard, timeout_ms })
    }
}
