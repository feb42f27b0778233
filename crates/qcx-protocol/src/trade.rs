//! The ID of a trade, which is the same in both accounts' feeds, the market feed and exports.
//!
//! A trade's time is the `time` of the one header that certifies all three of its leaves.

use crate::event::Side;
use crate::market_data::{BookChange, BookChangeKind, MarketUpdate};
use crate::outcome::{Fill, Outcome, Record};
use crate::*;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::fmt;
use std::str::FromStr;

/// Unique in a venue, and ordered by execution within a shard. Its text form is `T3-1042-0`; the
/// letter keeps a spreadsheet from reading it as a date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TradeId {
    pub shard: ShardId,
    /// The sequence number of the taker's event.
    pub sequence: Sequence,
    /// The index among that event's fills.
    pub fill_index: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not a trade ID such as T3-1042-0")]
pub struct InvalidTradeId(String);

impl TradeId {
    /// Returns the changes that give this ID to the next trade of a market update. They add and
    /// remove an empty order, so a client that does not know trade IDs still keeps a correct book.
    pub fn to_marker(self, pair: PairId) -> [BookChange; 2] {
        [BookChangeKind::Added, BookChangeKind::Removed].map(|kind| BookChange {
            kind,
            pair,
            order_sequence: self.sequence,
            side: Side::Buy,
            price: Price(self.fill_index.into()),
            quantity: Quantity(0),
        })
    }
}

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
        let (maker_fill, taker_fills) = match *self {
            Self::MakerFill { sequence, fill_index, fill, .. } => {
                (Some((TradeId { shard, sequence, fill_index }, fill)), None)
            }
            Self::Executed { sequence, ref outcome, .. } => {
                (None, Some(outcome.iter_fills(shard, sequence)))
            }
            _ => (None, None),
        };
        maker_fill.into_iter().chain(taker_fills.into_iter().flatten())
    }
}

impl MarketUpdate {
    /// Returns the changes without the markers. Each trade under rules version 2 has its ID.
    pub fn iter_changes(&self) -> impl Iterator<Item = (BookChange, Option<TradeId>)> {
        let mut next_id: Option<TradeId> = None;
        self.changes.iter().filter_map(move |&change| {
            if change.quantity.0 == 0 {
                let (shard, sequence) = (self.shard, change.order_sequence);
                next_id = Some(TradeId { shard, sequence, fill_index: change.price.0 as u32 });
                return None;
            }
            let id = next_id.filter(|_| change.kind == BookChangeKind::Traded);
            if let Some(id) = id {
                next_id = Some(TradeId { fill_index: id.fill_index.wrapping_add(1), ..id });
            }
            Some((change, id))
        })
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
