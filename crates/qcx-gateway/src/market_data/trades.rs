//! The trades and candles of a contiguous range of one shard's market feed.

use super::candles::*;
use crate::values::Time;
use qcx_client::Pair;
use qcx_protocol::event::Side;
use qcx_protocol::market_data::{BookChange, BookChangeKind, MarketUpdate};
use qcx_protocol::trade::TradeId;
use qcx_protocol::{PairId, Timestamp, WideAmount};
use serde::{Deserialize, Serialize};
use std::collections::{HashMap, VecDeque};
use std::num::NonZeroU32;
use std::ops::Range;

pub const MAX_TRADE_COUNT: usize = 1000;
/// The stored intervals, in descending order. Every other interval is merged from one of them.
const STORED_INTERVALS_S: [u64; 4] = [SECONDS_PER_DAY, 3600, STATISTICS_INTERVAL_S, 1];
const STATISTICS_INTERVAL_S: u64 = 60;

#[derive(Serialize)]
pub struct Trade {
    trade_id: Option<TradeId>,
    price: WideAmount,
    quantity: WideAmount,
    taker_side: Side,
    pub time: Time,
    header_time: Time,
}

/// A trade in ticks and lots.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct TradeRecord {
    /// `None` under rules version 1, whose market feed has no trade IDs.
    id: Option<TradeId>,
    feed_index: u64,
    change_index: usize,
    time: Timestamp,
    /// Files store it apart. Those of 0.3.0 and earlier lack it, and their `time` is the header's.
    #[serde(skip)]
    header_time: Option<Timestamp>,
    pub change: BookChange,
}

pub fn iter_trades(
    update: &MarketUpdate,
    time: Timestamp,
    header_time: Timestamp,
) -> impl Iterator<Item = TradeRecord> {
    let changes = update.iter_changes().enumerate();
    let trades = changes.filter(|(_, (change, _))| change.kind == BookChangeKind::Traded);
    let feed_index = update.feed_index;
    trades.map(move |(change_index, (change, id))| TradeRecord {
        id,
        feed_index,
        change_index,
        time,
        header_time: Some(header_time),
        change,
    })
}

impl TradeRecord {
    pub fn to_trade(self, pair: &Pair) -> Trade {
        Trade {
            trade_id: self.id,
            price: WideAmount::from_steps(pair.tick_size, self.change.price.0),
            quantity: WideAmount::from_steps(pair.lot_size, self.change.quantity.0),
            taker_side: self.change.side.opposite(),
            time: Time(self.time),
            header_time: Time(self.header_time.unwrap_or(self.time)),
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct PairHistory {
    /// Oldest first.
    trades: VecDeque<TradeRecord>,
    series: [CandleSeries; STORED_INTERVALS_S.len()],
}

impl Default for PairHistory {
    fn default() -> Self {
        Self { trades: VecDeque::new(), series: STORED_INTERVALS_S.map(CandleSeries::new) }
    }
}

impl PairHistory {
    /// Returns the coarsest series from which candles of `interval_s` can be merged.
    fn get_series(&self, interval_s: u64) -> &CandleSeries {
        let series = self.series.iter().find(|series| interval_s.is_multiple_of(series.interval_s));
        series.expect("the last stored interval is 1 s")
    }

    fn append_trade(&mut self, trade: TradeRecord) {
        if self.trades.len() == MAX_TRADE_COUNT {
            self.trades.pop_front();
        }
        self.trades.push_back(trade);
    }
}

/// The `header_time` of each pair's trades, oldest first.
pub type HeaderTimes = HashMap<PairId, Vec<Option<Timestamp>>>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct TradeHistory {
    pub indexes: Range<u64>,
    pairs: HashMap<PairId, PairHistory>,
    /// No update before the range has this or a later time. `None` if no update precedes it.
    pub complete_since_s: Option<u64>,
}

impl TradeHistory {
    /// Starts a range at `first_index`. No earlier update has a time after `max_earlier_time`.
    pub fn new(first_index: u64, max_earlier_time: Timestamp) -> Self {
        let next_second = max_earlier_time.0 / NANOSECONDS_PER_SECOND + 1;
        Self {
            indexes: first_index..first_index,
            pairs: HashMap::new(),
            complete_since_s: (first_index > 1).then_some(next_second),
        }
    }

    pub fn append_update(
        &mut self,
        update: &MarketUpdate,
        time: Timestamp,
        header_time: Timestamp,
    ) {
        self.indexes.end = update.feed_index + 1;
        for trade in iter_trades(update, time, header_time) {
            let history = self.pairs.entry(trade.change.pair).or_default();
            history.append_trade(trade);
            let candle = CandleRecord::from_trade(time, trade.change);
            history.series.iter_mut().for_each(|series| series.append_candle(candle));
        }
    }

    pub fn list_header_times(&self) -> HeaderTimes {
        let list_times =
            |history: &PairHistory| history.trades.iter().map(|trade| trade.header_time).collect();
        self.pairs.iter().map(|(&pair, history)| (pair, list_times(history))).collect()
    }

    pub fn restore_header_times(&mut self, mut header_times: HeaderTimes) {
        for (pair, history) in &mut self.pairs {
            let times = header_times.remove(pair).unwrap_or_default();
            history.trades.iter_mut().zip(times).for_each(|(trade, time)| trade.header_time = time);
        }
    }

    /// The range of `older` must end where this range starts.
    pub fn prepend_range(&mut self, older: Self) {
        let older = Self { indexes: older.indexes.start..self.indexes.end, ..older };
        for (pair, newer) in std::mem::replace(self, older).pairs {
            let history = self.pairs.entry(pair).or_default();
            newer.trades.into_iter().for_each(|trade| history.append_trade(trade));
            for (series, newer_series) in history.series.iter_mut().zip(&newer.series) {
                series.append_series(newer_series, std::convert::identity);
            }
        }
    }

    /// Selects the listings that `find_listing` returns.
    pub fn select_pair<'a, 'p: 'a>(
        &'a self,
        find_listing: impl Fn(PairId) -> Option<&'p Pair>,
    ) -> PairView<'a> {
        let listings =
            self.pairs.iter().filter_map(|(&id, history)| Some((find_listing(id)?, history)));
        let mut listings: Vec<_> = listings.collect();
        listings.sort_by_key(|(_, history)| {
            history.trades.back().map(|trade| (trade.feed_index, trade.change_index))
        });
        PairView { listings, complete_since_s: self.complete_since_s }
    }
}

/// The history of one pair. Each change of its tick size starts another listing.
pub struct PairView<'a> {
    /// Oldest first.
    listings: Vec<(&'a Pair, &'a PairHistory)>,
    complete_since_s: Option<u64>,
}

impl PairView<'_> {
    pub fn count_trades(&self) -> usize {
        self.listings.iter().map(|(_, history)| history.trades.len()).sum()
    }

    /// Returns the latest trades up to the update `last_index`, newest first.
    pub fn list_trades(&self, last_index: u64, max_count: usize) -> Vec<Trade> {
        let trades = (self.listings.iter())
            .flat_map(|(pair, history)| history.trades.iter().map(move |trade| (pair, trade)));
        // Beyond this count, a listing's evicted trades would be missing between two listings.
        let trades = trades.rev().take(MAX_TRADE_COUNT);
        let trades = trades.skip_while(|(_, trade)| trade.feed_index > last_index);
        trades.take(max_count).map(|(pair, trade)| trade.to_trade(pair)).collect()
    }

    /// Returns the time from which `list_trades` can list every trade, if it lacks earlier ones.
    pub fn find_complete_time(&self) -> Option<Time> {
        let trades = self.listings.iter().flat_map(|(_, history)| &history.trades);
        let oldest = trades.rev().nth(MAX_TRADE_COUNT - 1);
        let evicted_until_s = oldest.map(|trade| trade.time.0 / NANOSECONDS_PER_SECOND + 1);
        evicted_until_s.max(self.complete_since_s).map(convert_seconds)
    }

    /// Returns the latest candles that lack no trade, oldest first.
    pub fn list_candles(&self, interval_s: NonZeroU32, max_count: usize) -> CandleList {
        let mut merged = CandleSeries::new(interval_s.get().into());
        for (pair, history) in &self.listings {
            merged.append_series(history.get_series(merged.interval_s), |candle| {
                candle.to_decimals(pair)
            });
        }
        merged.into_list(self.complete_since_s, max_count)
    }

    /// Covers the minutes from `start_s` on that lack no trade.
    pub fn compute_statistics(&self, start_s: u64) -> Statistics {
        let since_s =
            start_s.max(self.complete_since_s.unwrap_or(0)).next_multiple_of(STATISTICS_INTERVAL_S);
        let totals = self.listings.iter().filter_map(|(pair, history)| {
            Some(history.get_series(STATISTICS_INTERVAL_S).merge_since(since_s)?.to_decimals(pair))
        });
        let last_price = self.list_trades(u64::MAX, 1).pop().map(|trade| trade.price);
        Statistics::new(last_price, since_s, totals.reduce(CandleRecord::merge_next))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use qcx_client::MarketDirectory;
    use qcx_protocol::testing::create_test_genesis;
    use qcx_protocol::{Price, Quantity};
    use serde_json::json;

    const UPDATES_PER_SECOND: u64 = 2;

    fn create_pair() -> Pair {
        let directory = MarketDirectory::from_genesis(&create_test_genesis(1, 1));
        directory.iter_pairs().next().unwrap().clone()
    }

    /// Each update trades one lot at a price equal to its index.
    fn create_history(pair: &Pair, indexes: Range<u64>) -> TradeHistory {
        let get_time = |index| Timestamp(index * NANOSECONDS_PER_SECOND / UPDATES_PER_SECOND);
        let mut history = TradeHistory::new(indexes.start, get_time(indexes.start));
        for feed_index in indexes {
            let change = BookChange {
                kind: BookChangeKind::Traded,
                pair: pair.pair,
                order_sequence: 1,
                side: Side::Sell,
                price: Price(feed_index),
                quantity: Quantity(1),
            };
            let update = MarketUpdate {
                shard: pair.shard,
                feed_index,
                changes: vec![change],
                ..Default::default()
            };
            history.append_update(&update, get_time(feed_index), get_time(feed_index + 1));
        }
        history
    }

    #[test]
    fn prepended_ranges_equal_one_range() {
        let pair = create_pair();
        let expected = create_history(&pair, 1..20_000);
        let mut actual = create_history(&pair, 19_001..20_000);
        for indexes in [18_000..19_001, 7..18_000, 1..7] {
            actual.prepend_range(create_history(&pair, indexes));
        }
        let describe_history = |history: TradeHistory| {
            let view = history.select_pair(|_| Some(&pair));
            let intervals =
                [1, 7, 60, 3600, 86_400].map(|seconds| NonZeroU32::new(seconds).unwrap());
            let candles = intervals.map(|seconds| view.list_candles(seconds, usize::MAX));
            json!([history.indexes, candles, view.list_trades(u64::MAX, usize::MAX)])
        };
        assert_eq!(describe_history(actual), describe_history(expected));
    }

    #[test]
    fn candles_with_unread_or_evicted_trades_are_omitted() {
        let pair = create_pair();
        for (indexes, interval_s, since_s, candle_count) in [
            (121..600, 60_u32, 120, 3),
            (121..600, 1, 61, 239),
            (1..14_000, 7, 3402, 514),
            (1..518_400, 1800, 43_200, 120),
            (121..518_400, 86_400, 86_400, 2),
        ] {
            let history = create_history(&pair, indexes);
            let list = history
                .select_pair(|_| Some(&pair))
                .list_candles(interval_s.try_into().unwrap(), usize::MAX);
            let volume =
                WideAmount::from_steps(pair.lot_size, u64::from(interval_s) * UPDATES_PER_SECOND);
            assert_eq!(json!(list)["complete_since"], json!(convert_seconds(since_s)));
            assert_eq!(list.candles.len(), candle_count);
            assert!(list.candles.iter().all(|candle| json!(candle)["volume"] == json!(volume)));
        }
    }

    #[test]
    fn statistics_cover_the_complete_minutes_of_the_window() {
        let pair = create_pair();
        let history = create_history(&pair, 121..600);
        for (start_s, since_s) in [(0, 120), (130, 180)] {
            let actual = json!(history.select_pair(|_| Some(&pair)).compute_statistics(start_s));
            let first_index = since_s * UPDATES_PER_SECOND;
            assert_eq!(actual["since"], json!(convert_seconds(since_s)));
            assert_eq!(actual["open"], json!(WideAmount::from_steps(pair.tick_size, first_index)));
            assert_eq!(
                actual["volume"],
                json!(WideAmount::from_steps(pair.lot_size, 600 - first_index))
            );
        }
    }
}
