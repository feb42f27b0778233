//! The messages of the channels that deliver every update of a book.

use super::book::{BookUpdate, Level};
use crate::values::{Time, encode_json};
use serde::Serialize;
use std::collections::BTreeMap;

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum BookChannel {
    Trades,
    Bbo,
    Depth,
    Orders,
    PairStatus,
}

#[derive(Serialize)]
struct Update<'a, T> {
    channel: BookChannel,
    pair: &'a str,
    sequence: u64,
    time: Time,
    header_time: Time,
    #[serde(flatten)]
    fields: BTreeMap<&'static str, T>,
}

#[derive(Serialize)]
#[serde(tag = "type", rename = "snapshot")]
struct Snapshot<'a, T> {
    #[serde(flatten)]
    header: SnapshotHeader<'a>,
    #[serde(flatten)]
    fields: BTreeMap<&'static str, T>,
}

#[derive(Serialize)]
pub struct SnapshotHeader<'a> {
    pub channel: BookChannel,
    pub pair: &'a str,
    pub sequence: u64,
    /// The subscription has omitted the updates from after this sequence up to the snapshot.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub gap_after_sequence: Option<u64>,
    /// A snapshot of trades may lack those before this time.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub complete_since: Option<Time>,
    /// When the book last changed. Only a sample has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub time: Option<Time>,
}

type Fields<T, const N: usize> = [(&'static str, T); N];

pub fn name_sides<T>([bids, asks]: [T; 2]) -> Fields<T, 2> {
    [("bids", bids), ("asks", asks)]
}

pub fn name_best_levels([bid, ask]: [Option<Level>; 2]) -> Fields<Option<Level>, 2> {
    [("bid", bid), ("ask", ask)]
}

impl SnapshotHeader<'_> {
    pub fn encode_snapshot<const N: usize>(self, fields: Fields<impl Serialize, N>) -> String {
        encode_json(&Snapshot { header: self, fields: fields.into() })
    }
}

impl BookChannel {
    pub const ALL: [Self; 5] =
        [Self::Trades, Self::Bbo, Self::Depth, Self::Orders, Self::PairStatus];

    /// Returns `None` if `update` does not concern the channel.
    pub(super) fn encode_update(self, pair: &str, update: &BookUpdate) -> Option<String> {
        match self {
            Self::Trades if update.trades.is_empty() => None,
            Self::Trades => Some(self.encode_fields(pair, update, [("trades", &update.trades)])),
            Self::Bbo => {
                Some(self.encode_fields(pair, update, name_best_levels(update.best_levels?)))
            }
            Self::PairStatus if update.statuses.is_empty() => None,
            Self::PairStatus => {
                Some(self.encode_fields(pair, update, [("statuses", &update.statuses)]))
            }
            Self::Depth | Self::Orders if update.changes.is_empty() => None,
            Self::Depth => {
                Some(self.encode_fields(pair, update, name_sides(update.levels.each_ref())))
            }
            Self::Orders => Some(self.encode_fields(pair, update, [("changes", &update.changes)])),
        }
    }

    fn encode_fields<const N: usize>(
        self,
        pair: &str,
        update: &BookUpdate,
        fields: Fields<impl Serialize, N>,
    ) -> String {
        let BookUpdate { sequence, time, header_time, .. } = *update;
        encode_json(&Update {
            channel: self,
            pair,
            sequence,
            time,
            header_time,
            fields: fields.into(),
        })
    }
}
