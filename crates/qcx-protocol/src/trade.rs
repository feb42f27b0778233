//! A trade, which is the same in both accounts' feeds, the market feed and exports.
//!
//! The encoded records omit what their event or their update already holds. Consumers should read
//! trades with the `iter_trades` methods, which give the maker and the taker the same type.

use crate::event::{Action, Order, Side};
use crate::market_data::{BookChange, BookChangeKind, MarketUpdate};
use crate::outcome::{AccountUpdate, Fill, Outcome, Record};
use crate::*;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::str::FromStr;
use std::{fmt, iter};

/// Unique in a venue, and ordered by execution within a shard. Its text form is `T3-1042-0`; the
/// letter keeps a spreadsheet from reading it as a date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TradeId {
    pub shard: ShardId,
    /// The sequence number of the execution that made the trade.
    pub sequence: Sequence,
    /// The index among that execution's trades.
    pub fill_index: u32,
}

/// A `TradeId` in an update, which names the shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardTradeId {
    pub sequence: Sequence,
    pub fill_index: u32,
}

/// The public facts of a trade.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trade {
    pub id: TradeId,
    /// The consensus time at which the orders matched.
    pub time: Timestamp,
    pub pair: PairId,
    pub price: Price,
    pub quantity: Quantity,
    pub taker_side: Side,
}

/// One account's side of a trade.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AccountTrade {
    pub trade: Trade,
    pub order: OrderNumber,
    pub side: Side,
    /// What the account paid the venue, in the quote asset.
    pub fee: Amount,
    /// What it received as the maker. Only `AccountUpdate::iter_trades` sets this.
    pub rebate: Amount,
}

impl AccountTrade {
    pub fn is_taker(&self) -> bool {
        self.side == self.trade.taker_side
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not a trade ID such as T3-1042-0")]
pub struct InvalidTradeId(String);

impl fmt::Display for TradeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "T{}-{}-{}", self.shard, self.sequence, self.fill_index)
    }
}

impl FromStr for TradeId {
    type Err = InvalidTradeId;

    fn from_str(text: &str) -> Result<Self, InvalidTradeId> {
        let parse_fields = || {
            let mut fields = text.strip_prefix('T')?.splitn(3, '-');
            Some(Self {
                shard: fields.next()?.parse().ok()?,
                sequence: fields.next()?.parse().ok()?,
                fill_index: fields.next()?.parse().ok()?,
            })
        };
        parse_fields().ok_or_else(|| InvalidTradeId(text.to_owned()))
    }
}

impl Serialize for TradeId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for TradeId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}

impl Outcome {
    /// Returns the fills of the event at `sequence`.
    pub fn iter_fills(
        &self,
        shard: ShardId,
        sequence: Sequence,
    ) -> impl Iterator<Item = (TradeId, Fill)> {
        let fills = if let Self::Placed { fills, .. } = self { fills.as_slice() } else { &[] };
        let ids = (0..).map(move |fill_index| TradeId { shard, sequence, fill_index });
        ids.zip(fills.iter().copied())
    }
}

impl Record {
    /// Returns a maker's one fill, or a taker's fills.
    pub fn iter_fills(&self, shard: ShardId) -> impl Iterator<Item = (TradeId, Fill)> {
        let maker_fill = match *self {
            Self::MakerFill { sequence, fill_index, fill, .. } => {
                Some((TradeId { shard, sequence, fill_index }, fill))
            }
            _ => None,
        };
        let taker_fills = (self.get_outcome().zip(self.get_sequence()))
            .map(|(outcome, sequence)| outcome.iter_fills(shard, sequence));
        maker_fill.into_iter().chain(taker_fills.into_iter().flatten())
    }

    /// Returns the account's side of each trade of this record. `time` is that of its update.
    pub fn iter_trades(
        &self,
        shard: ShardId,
        time: Timestamp,
    ) -> impl Iterator<Item = AccountTrade> {
        let traded_order = match *self {
            Self::MakerFill { pair, order, side, .. } => Some((pair, order, side, side.opposite())),
            Self::Executed { ref event, .. } => match event.action {
                Action::BuyWithQuote { pair, .. } => Some((pair, Side::Buy)),
                ref action => (action.get_operands())
                    .and_then(|operands| Some((operands.pair, operands.order?.side))),
            }
            .map(|(pair, side)| (pair, event.number, side, side)),
            Self::Triggered(ref triggered) => {
                let Order { pair, side, .. } = triggered.order;
                Some((pair, triggered.number, side, side))
            }
            _ => None,
        };
        self.iter_fills(shard).filter_map(move |(id, Fill { price, quantity, fee })| {
            let (pair, order, side, taker_side) = traded_order?;
            let trade = Trade { id, time, pair, price, quantity, taker_side };
            Some(AccountTrade { trade, order, side, fee, rebate: Amount::ZERO })
        })
    }
}

impl AccountUpdate {
    /// Returns the account's side of each trade, with its rebate. `time` is that of the update.
    pub fn iter_trades(&self, time: Timestamp) -> impl Iterator<Item = AccountTrade> {
        self.records.iter().enumerate().flat_map(move |(index, record)| {
            let rebate = match self.records.get(index + 1) {
                Some(Record::Rebate(rebate)) => rebate.amount,
                _ => Amount::ZERO,
            };
            record.iter_trades(self.shard, time).map(move |trade| AccountTrade { rebate, ..trade })
        })
    }
}

impl MarketUpdate {
    /// Returns the changes, each trade with its ID. A trade under rules version 1 has none.
    pub fn iter_changes(&self) -> impl Iterator<Item = (BookChange, Option<TradeId>)> {
        let is_trade = |change: &BookChange| change.kind == BookChangeKind::Traded;
        let trade_count = self.changes.iter().filter(|change| is_trade(change)).count();
        let absent_ids = iter::repeat_n(None, trade_count.saturating_sub(self.trade_ids.len()));
        let mut ids = absent_ids.chain(self.trade_ids.iter().map(|id| {
            Some(TradeId { shard: self.shard, sequence: id.sequence, fill_index: id.fill_index })
        }));
        (self.changes.iter()).map(move |change| {
            (*change, if is_trade(change) { ids.next().flatten() } else { None })
        })
    }

    /// Returns the trades that have an ID. `time` is that of the update.
    pub fn iter_trades(&self, time: Timestamp) -> impl Iterator<Item = Trade> {
        self.iter_changes().filter_map(
            move |(BookChange { pair, side, price, quantity, .. }, id)| {
                Some(Trade { id: id?, time, pair, price, quantity, taker_side: side.opposite() })
            },
        )
    }

    /// Like `iter_changes`, for one pair.
    pub fn list_pair_changes(&self, pair: PairId) -> Vec<(BookChange, Option<TradeId>)> {
        self.iter_changes().filter(|(change, _)| change.pair == pair).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_form_round_trips_and_rejects_other_text() {
        let id = TradeId { shard: ShardId(3), sequence: 1042, fill_index: 7 };
        assert_eq!((id.to_string().as_str(), "T3-1042-7".parse()), ("T3-1042-7", Ok(id)));
        assert_eq!(codec::decode(&codec::encode(&id)), Ok(id));
        for text in ["", "3-1042-7", "T3-1042", "T3-1042-7-1", "T65536-1-0"] {
            assert_eq!(text.parse::<TradeId>(), Err(InvalidTradeId(text.into())));
        }
    }
}
