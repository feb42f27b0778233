//! The public, anonymous view of the books.

use crate::event::Side;
use crate::*;
use serde::{Deserialize, Serialize};

/// Book changes of one shard, in execution order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarketUpdate {
    pub shard: ShardId,
    /// Position in the shard's market feed, starting at 1, without gaps.
    pub feed_index: u64,
    /// Includes the markers of trade IDs, which `iter_changes` decodes.
    pub changes: Vec<BookChange>,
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
