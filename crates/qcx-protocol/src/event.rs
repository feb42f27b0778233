//! What a request can ask a shard to do. Variants are encoded by position: only append.

use crate::*;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// Executes at most once per account, shard and `Action::authorizer`.
    pub number: OrderNumber,
    pub action: Action,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Place(Order),
    Cancel {
        pair: PairId,
        target: OrderNumber,
    },
    /// Lowers the open quantity of `target` by `quantity` and keeps its priority.
    Reduce {
        pair: PairId,
        target: OrderNumber,
        quantity: Quantity,
    },
    /// Atomically cancels `target` and places `order` under this event's number.
    Replace {
        target: OrderNumber,
        order: Order,
    },
    CancelAll {
        pair: PairId,
    },
    /// Creates the account in this shard, with `owner_key` as its key of every scope.
    Register {
        owner_key: PublicKey,
    },
    Deposit {
        asset: AssetId,
        amount: Amount,
    },
}

/// Who authorizes an action. Each has its own space of event numbers per account and shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Authorizer {
    /// The key that signed the request, which must belong to the account.
    Account,
    /// Approvals by a threshold of `Genesis::custodians`. Any key may sign the request.
    Custodians,
    /// Approvals by a threshold of `Genesis::administrators`. Any key may sign the request.
    Administrators,
}

impl Action {
    pub fn authorizer(&self) -> Authorizer {
        match self {
            Self::Place(_)
            | Self::Cancel { .. }
            | Self::Reduce { .. }
            | Self::Replace { .. }
            | Self::CancelAll { .. } => Authorizer::Account,
            Self::Register { .. } | Self::Deposit { .. } => Authorizer::Custodians,
        }
    }

    /// Whether the action only lowers exposure. Admission control refuses these last.
    pub fn is_cancellation(&self) -> bool {
        matches!(self, Self::Cancel { .. } | Self::Reduce { .. } | Self::CancelAll { .. })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    pub pair: PairId,
    pub side: Side,
    /// `None` makes a market order.
    pub price: Option<Price>,
    pub quantity: Quantity,
    pub time_in_force: TimeInForce,
    pub self_trade: SelfTradePrevention,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Side {
    Buy,
    Sell,
}

impl Side {
    pub fn opposite(self) -> Self {
        match self {
            Self::Buy => Self::Sell,
            Self::Sell => Self::Buy,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TimeInForce {
    #[default]
    Gtc,
    Ioc,
    Fok,
    PostOnly,
    /// Rests until consensus time reaches the timestamp.
    GoodTillTime(Timestamp),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SelfTradePrevention {
    #[default]
    CancelMaker,
    CancelTaker,
    CancelBoth,
}
