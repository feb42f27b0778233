//! The public, anonymous view of the books.

use crate::event::Side;
use crate::header::Header;
use crate::protection::PairStatus;
use crate::trade::ShardTradeId;
use crate::*;
use serde::{Deserialize, Serialize};

/// Book changes of one shard, in execution order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarketUpdate {
    pub shard: ShardId,
    /// Position in the shard's market feed, starting at 1, without gaps.
    pub feed_index: u64,
    pub changes: Vec<BookChange>,
    /// The IDs of the last changes of kind `Traded`, in order. Only a trade under rules version 1
    /// lacks one. `iter_changes` joins them.
    pub trade_ids: Vec<ShardTradeId>,
    /// Each new listing and each change of a status or mode, in order. It is empty before rules
    /// version 5.
    pub statuses: Vec<PairStatus>,
    /// The consensus time at which the shard made the changes. It is `None` before rules version 5.
    /// Prefer `get_time`.
    pub time: Option<Timestamp>,
}

impl MarketUpdate {
    /// Returns the time of the update's changes and trades, like `AccountUpdate::get_time`.
    pub fn get_time(&self, header: &Header) -> Timestamp {
        self.time.unwrap_or(header.time)
    }

    /// Yields the pair of each change and each status.
    pub fn iter_pairs(&self) -> impl Iterator<Item = PairId> {
        let statuses = self.statuses.iter().map(|status| status.pair);
        self.changes.iter().map(|change| change.pair).chain(statuses)
    }
}

/// `quantity` was added to, removed from or traded against one resting order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BookChange {
    pub kind: BookChangeKind,
    pub pair: PairId,
    /// The sequence number of the event that placed the resting order.
    pub order_sequence: Sequence,
    pub side: Side,
    pub price: Price,
    pub quantity: Quantity,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BookChangeKind {
    Added,
    Removed,
    Traded,
}

/// Aggregated price levels, best first, after the market update `feed_index`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Depth {
    pub feed_index: u64,
    pub bids: Vec<DepthLevel>,
    pub asks: Vec<DepthLevel>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DepthLevel {
    pub price: Price,
    /// The sum of 64-bit order quantities, which can exceed 64 bits.
    pub lot_count: u128,
}

/// Resting orders of one side in priority order, after the market update `feed_index`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BookOrders {
    pub feed_index: u64,
    pub orders: Vec<BookOrder>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BookOrder {
    pub order_sequence: Sequence,
    pub price: Price,
    pub quantity: Quantity,
}
