//! The parameters of trading requests, which REST and WebSocket share.

use super::extractors::to_invalid_request;
use crate::error::ApiResult;
use crate::orders::{Command, OrderReference, OrderTerms, OrderType, Request, TimeInForce};
use crate::values::Time;
use qcx_protocol::event::{SelfTradePrevention, Side};
use qcx_protocol::{Amount, ShardId};
use serde::Deserialize;
use std::sync::Arc;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlaceOrder {
    client_order_id: Arc<str>,
    pair: String,
    side: Side,
    #[serde(default, rename = "type")]
    order_type: OrderType,
    price: Option<Amount>,
    quantity: Amount,
    time_in_force: Option<TimeInForce>,
    expire_time: Option<jiff::Timestamp>,
    #[serde(default)]
    self_trade_prevention: SelfTradePrevention,
}

impl PlaceOrder {
    pub fn into_request(self) -> ApiResult<Request> {
        let convert_time = |time| {
            let message = "expire_time is not between the years 1970 and 2554";
            Time::from_utc(time).ok_or_else(|| to_invalid_request(message))
        };
        let command = Command::Place(OrderTerms {
            pair: self.pair,
            side: self.side,
            order_type: self.order_type,
            price: self.price,
            quantity: self.quantity,
            time_in_force: self.time_in_force,
            expire_time: self.expire_time.map(convert_time).transpose()?,
            self_trade_prevention: self.self_trade_prevention,
        });
        Ok(Request { client_order_id: Some(self.client_order_id), command })
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplaceOrder {
    client_order_id: Arc<str>,
    price: Amount,
    quantity: Amount,
}

impl ReplaceOrder {
    pub fn into_request(self, target: OrderReference) -> Request {
        let Self { client_order_id, price, quantity } = self;
        let command = Command::Replace { target, price, quantity };
        Request { client_order_id: Some(client_order_id), command }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReduceOrder {
    client_order_id: Arc<str>,
    quantity: Amount,
}

impl ReduceOrder {
    pub fn into_request(self, target: OrderReference) -> Request {
        let command = Command::Reduce { target, quantity: self.quantity };
        Request { client_order_id: Some(self.client_order_id), command }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CancelOrder {
    client_order_id: Option<Arc<str>>,
}

impl CancelOrder {
    pub fn into_request(self, target: OrderReference) -> Request {
        Request { client_order_id: self.client_order_id, command: Command::Cancel(target) }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CancelAllOrders {
    client_order_id: Option<Arc<str>>,
    pair: String,
}

impl CancelAllOrders {
    pub fn into_request(self) -> Request {
        let Self { client_order_id, pair } = self;
        Request { client_order_id, command: Command::CancelAll { pair } }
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
        Request { client_order_id: None, command: Command::SetDeadManSwitch { shard, timeout_ms } }
    }
}
