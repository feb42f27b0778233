//! The results of execution. Variants are encoded by position: only append.

use crate::event::{Event, Side};
use crate::market_data::MarketUpdate;
use crate::*;
use serde::{Deserialize, Serialize};

/// One leaf of the Merkle tree under `Header::outcomes_root`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Leaf {
    Account(AccountUpdate),
    Market(MarketUpdate),
}

/// Records for one account in one shard, in execution order. It names no counterparty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountUpdate {
    pub shard: ShardId,
    pub account: AccountId,
    /// Position in the account's feed in this shard, starting at 1, without gaps. It is `None`
    /// exactly when the records are `Record::Skipped`, which are not part of the feed.
    pub feed_index: Option<u64>,
    pub records: Vec<Record>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    /// The one outcome of an event. Its number is now used.
    Executed { sequence: Sequence, event: Event, outcome: Outcome },
    /// A resting order traded as fill `fill_index` of the taker's event at `sequence`.
    MakerFill {
        sequence: Sequence,
        fill_index: u32,
        pair: PairId,
        order: OrderNumber,
        side: Side,
        fill: Fill,
        open_quantity: Quantity,
    },
    /// The shard cancelled a resting order, during or after the event at `sequence`.
    OrderRemoved {
        sequence: Sequence,
        pair: PairId,
        order: OrderNumber,
        quantity: Quantity,
        cause: RemovalCause,
    },
    /// The event changed nothing and did not use its number. This is not an outcome.
    Skipped { event: Event, cause: SkipCause },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// A place or replace. The fills and both quantities sum to the order's quantity.
    Placed {
        fills: Vec<Fill>,
        open_quantity: Quantity,
        cancelled_quantity: Quantity,
    },
    /// A cancel or reduce. The target is closed if `open_quantity` is 0.
    Reduced {
        cancelled_quantity: Quantity,
        open_quantity: Quantity,
    },
    CancelledAll {
        order_count: u64,
    },
    /// Any other action succeeded.
    Applied,
    Rejected(RejectReason),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fill {
    pub price: Price,
    pub quantity: Quantity,
    /// What this account paid the venue, in the quote asset.
    pub fee: Amount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RemovalCause {
    SelfTrade,
    Expired,
    DeadManSwitch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum SkipCause {
    #[error("the event number is used or below the account's deduplication floor")]
    Duplicate,
    #[error("the key or the approvals do not authorize this event for the account")]
    Unauthorized,
    #[error("the event named by `after` did not execute before the deadline")]
    PredecessorMissing,
    #[error("too many requests of the account are waiting for their predecessors")]
    TooManyWaiting,
}

/// When several reasons apply, the first in this order is reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum RejectReason {
    #[error("the pair is not listed in this shard")]
    UnknownPair,
    #[error("the target is not an open order of this account and pair")]
    UnknownTarget,
    #[error("the quantity is zero")]
    InvalidQuantity,
    #[error("the price is zero, or missing from a post-only order")]
    InvalidPrice,
    #[error("an amount overflows 128 bits")]
    Overflow,
    #[error("the account's available escrow in this shard is insufficient")]
    InsufficientEscrow,
    #[error("the post-only order would cross a resting order")]
    WouldCross,
    #[error("the fill-or-kill order cannot fill completely")]
    InsufficientLiquidity,
    #[error("the asset is not listed")]
    UnknownAsset,
    #[error("the account is already registered in this shard")]
    AlreadyRegistered,
}
