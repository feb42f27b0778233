//! Reads of committed state. An answer is verified when two replicas sign it alike.

use crate::event::{Authorizer, Side};
use crate::market_data::Depth;
use crate::signature::{SignatureDomain, Statement};
use crate::*;
use serde::{Deserialize, Serialize};

/// A replica answers from the first state that satisfies `min_height` and `min_time`.
///
/// On a busy shard, a `min_time` of the current time makes all replicas answer at the same height.
/// An idle shard commits an empty batch to reach it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    pub shard: ShardId,
    pub min_height: Height,
    pub min_time: Timestamp,
    pub query: Query,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Query {
    Depth {
        pair: PairId,
        max_levels: u32,
    },
    /// `key` must be logged in on the connection and authorized for `account`.
    Account {
        account: AccountId,
        key: PublicKey,
        query: AccountQuery,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AccountQuery {
    Summary,
    /// Up to `max_count` open orders with a number of at least `first`, in number order.
    OpenOrders {
        first: OrderNumber,
        max_count: u32,
    },
    OrderStatus {
        authorizer: Authorizer,
        number: OrderNumber,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum QueryResult {
    Depth(Depth),
    Summary(AccountSummary),
    OpenOrders(Vec<OpenOrder>),
    OrderStatus(OrderStatus),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum QueryError {
    #[error("the pair is not listed in this shard")]
    UnknownPair,
    #[error("the account is not registered in this shard, or the key may not read it")]
    Unauthorized,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountSummary {
    /// In asset order.
    pub balances: Vec<Balance>,
    /// Index of the account's latest update in this shard.
    pub feed_index: u64,
    /// The largest event number that the account's own keys have used.
    pub highest_number: Option<OrderNumber>,
    pub open_order_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Balance {
    pub asset: AssetId,
    pub available: Amount,
    /// Reserved by open orders.
    pub reserved: Amount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenOrder {
    pub number: OrderNumber,
    pub pair: PairId,
    pub side: Side,
    pub price: Price,
    pub open_quantity: Quantity,
    /// The sequence number of the event that placed the order: its time priority.
    pub sequence: Sequence,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OrderStatus {
    /// The number has not executed.
    Unused,
    Open(OpenOrder),
    /// The number has executed and has no open order.
    Closed,
    /// The number can no longer execute. History tells whether it did.
    BelowFloor,
}

/// What a replica signs in answer to a read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadAnswer {
    pub epoch: Epoch,
    pub read: Read,
    pub height: Height,
    pub time: Timestamp,
    /// The shard's latest sequence number at `height`.
    pub sequence: Sequence,
    pub result: Result<QueryResult, QueryError>,
}

impl Statement for ReadAnswer {
    const DOMAIN: SignatureDomain = SignatureDomain::ReadAnswer;
}
