//! The fields with which an ExecutionReport describes its order.
//!
//! FIX 4.4 requires more than its data dictionary checks. A report repeats the order's quantity,
//! price and expiry, and one without TimeInForce describes a Day order.

use super::builder::{Builder, format_time};
use super::requests::{Echo, NO_ORDER_ID};
use super::tags::*;
use crate::orders::{Command, OrderState, OrderStatus, OrderType, TimeInForce};
use crate::values::Time;
use qcx_protocol::event::Side;
use qcx_protocol::{Amount, WideAmount};

// Values of both ExecType and OrdStatus.
pub const NEW: char = '0';
pub const CANCELED: char = '4';
pub const PENDING_CANCEL: char = '6';
pub const REJECTED: char = '8';
pub const PENDING_NEW: char = 'A';
pub const PENDING_REPLACE: char = 'E';
pub const EXPIRED: char = 'C';
// Values of OrdStatus only.
const PARTIALLY_FILLED: char = '1';
const FILLED: char = '2';

/// The precision that FIX 4.4 requires of a float field.
const MIN_SIGNIFICANT_DIGITS: usize = 15;
/// The ExecInst of a post-only order.
const PARTICIPATE_DONT_INITIATE: char = '6';

fn encode_side(side: Side) -> char {
    if side == Side::Buy { '1' } else { '2' }
}

pub fn encode_status(order: &OrderState) -> char {
    match order.status {
        OrderStatus::Open if order.prior_filled_quantity == WideAmount::ZERO => NEW,
        OrderStatus::Open | OrderStatus::PartiallyFilled => PARTIALLY_FILLED,
        OrderStatus::Filled => FILLED,
        OrderStatus::Cancelled | OrderStatus::Replaced => CANCELED,
        OrderStatus::Expired => EXPIRED,
        OrderStatus::Rejected => REJECTED,
    }
}

fn add_order_type(
    builder: Builder,
    order_type: OrderType,
    time_in_force: TimeInForce,
    expire_time: Option<Time>,
) -> Builder {
    let duration = match time_in_force {
        TimeInForce::Gtc | TimeInForce::PostOnly => '1',
        TimeInForce::Ioc => '3',
        TimeInForce::Fok => '4',
        TimeInForce::Gtt => '6',
    };
    let is_post_only = time_in_force == TimeInForce::PostOnly;
    let type_code = match order_type {
        OrderType::Market => '1',
        OrderType::Limit => '2',
        OrderType::StopMarket => '3',
        OrderType::StopLimit => '4',
    };
    builder
        .add_field(ORD_TYPE, type_code)
        .add_field(TIME_IN_FORCE, duration)
        .add_optional(EXPIRE_TIME, expire_time.map(|time| format_time(time.to_utc())))
        .add_optional(EXEC_INST, is_post_only.then_some(PARTICIPATE_DONT_INITIATE))
}

pub fn describe_order(exec_type: char, order: &OrderState) -> Builder {
    let (filled_quantity, filled_value) = order.sum_chain_fills();
    let quantity = if order.is_open() || order.status == OrderStatus::Filled {
        filled_quantity + order.open_quantity
    } else {
        order.prior_filled_quantity + order.quantity
    };
    let is_working = order.triggered_at.is_some() || order.take_profit_price.is_some();
    let average_price = filled_value.format_quotient(filled_quantity, MIN_SIGNIFICANT_DIGITS);
    let builder = Builder::new(EXECUTION_REPORT)
        .add_field(EXEC_TYPE, exec_type)
        .add_field(ORDER_ID, order.order_id)
        .add_optional(CL_ORD_ID, order.client_order_id.as_ref())
        .add_field(ORD_STATUS, encode_status(order))
        .add_field(SYMBOL, &order.pair)
        .add_field(SIDE, encode_side(order.side));
    add_order_type(builder, order.order_type, order.time_in_force, order.expire_time)
        .add_optional(PRICE, order.price)
        .add_optional(STOP_PX, order.stop_price)
        .add_optional(
            WORKING_INDICATOR,
            order.stop_price.map(|_| if is_working { 'Y' } else { 'N' }),
        )
        .add_field(ORDER_QTY, quantity)
        .add_optional(CASH_ORDER_QTY, order.quote_amount)
        .add_field(LEAVES_QTY, order.open_quantity)
        .add_field(CUM_QTY, filled_quantity)
        .add_field(AVG_PX, average_price.as_deref().unwrap_or("0"))
}

/// Describes an order that has no certified state. `command` is the request that places it.
/// Without one, OrderQty is 0, as in the specification's report of an unknown order.
pub fn describe_uncertified_order(
    exec_type: char,
    status: char,
    echo: &Echo,
    command: Option<&Command>,
) -> Builder {
    let builder = Builder::new(EXECUTION_REPORT)
        .add_field(EXEC_TYPE, exec_type)
        .add_field(ORDER_ID, NO_ORDER_ID)
        .add_field(ORD_STATUS, status)
        .add_optional(SYMBOL, echo.symbol.as_ref())
        .add_optional(SIDE, echo.side.map(encode_side));
    let (builder, quantity) = match command {
        Some(Command::Place(terms) | Command::Amend { terms, .. }) => {
            let time_in_force = terms.get_time_in_force();
            let builder =
                add_order_type(builder, terms.order_type, time_in_force, terms.expire_time)
                    .add_optional(PRICE, terms.price)
                    .add_optional(STOP_PX, terms.stop.as_ref().and_then(|stop| stop.stop_price))
                    .add_field(ORDER_QTY, terms.quantity);
            (builder, terms.quantity)
        }
        Some(Command::BuyWithQuote { amount, .. }) => {
            let builder = add_order_type(builder, OrderType::Market, TimeInForce::Ioc, None);
            (builder.add_field(CASH_ORDER_QTY, amount), Amount::ZERO)
        }
        _ => (builder.add_field(ORDER_QTY, 0), Amount::ZERO),
    };
    let is_closed = matches!(status, REJECTED | EXPIRED);
    builder
        .add_field(LEAVES_QTY, if is_closed { Amount::ZERO } else { quantity })
        .add_field(CUM_QTY, 0)
        .add_field(AVG_PX, 0)
}
