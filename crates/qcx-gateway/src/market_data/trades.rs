//! The trades and candles of a range of one shard's market feed.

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

/// Updates within a range that the gateway could not read, because the venue had pruned them.
#[derive(Clone, Serialize, Deserialize)]
pub struct Gap {
    end_index: u64,
    /// Includes the second of each such update.
    times_s: Range<u64>,
}

pub struct TradeList {
    /// Newest first.
    pub trades: Vec<Trade>,
    /// The time from which the gateway has every trade, if it lacks earlier ones.
    pub complete_since: Option<Time>,
    /// The update of the newest trade, if trades after `last_index` have evicted requested ones.
    pub evicting_index: Option<u64>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct TradeHistory {
    pub indexes: Range<u64>,
    pairs: HashMap<PairId, PairHistory>,
    /// No update before the range has this or a later time. `None` if no update precedes it.
    pub complete_since_s: Option<u64>,
    /// Oldest first. Files store them apart, and those of 0.4.0 and earlier have none.
    #[serde(skip)]
    pub gaps: Vec<Gap>,
}

impl TradeHistory {
    /// Starts a range at `first_index`. No earlier update has a time after `max_earlier_time`.
    pub fn new(first_index: u64, max_earlier_time: Timestamp) -> Self {
        let next_second = max_earlier_time.0 / NANOSECONDS_PER_SECOND + 1;
        Self {
            indexes: first_index..first_index,
            pairs: HashMap::new(),
            complete_since_s: (first_index > 1).then_some(next_second),
            gaps: Vec::new(),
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

    /// The range of `older` must not end after the start of this one.
    pub fn prepend_range(&mut self, mut older: Self) {
        if older.indexes.end < self.indexes.start {
            let last_trades = older.pairs.values().filter_map(|history| history.trades.back());
            let start_s = last_trades.map(|trade| trade.time.0 / NANOSECONDS_PER_SECOND).max();
            let times_s = start_s.unwrap_or(0)..self.complete_since_s.unwrap_or(0);
            older.gaps.push(Gap { end_index: self.indexes.start, times_s });
        }
        older.gaps.append(&mut self.gaps);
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
        PairView { listings, complete_since_s: self.complete_since_s, gaps: &self.gaps }
    }
}

/// The history of one pair. Each change of its tick size starts another listing.
pub struct PairView<'a> {
    /// Oldest first.
    listings: Vec<(&'a Pair, &'a PairHistory)>,
    complete_since_s: Option<u64>,
    gaps: &'a [Gap],
}

impl PairView<'_> {
    /// The second from which the gateway has read every update, if it lacks earlier ones.
    fn find_complete_second(&self) -> Option<u64> {
        self.complete_since_s.max(self.gaps.last().map(|gap| gap.times_s.end))
    }

    /// Yields the latest trades, newest first.
    fn iter_trades(&self) -> impl Iterator<Item = (&Pair, &TradeRecord)> {
        let trades = (self.listings.iter())
            .flat_map(|&(pair, history)| history.trades.iter().map(move |trade| (pair, trade)));
        // Beyond this count, a listing's evicted trades would be missing between two listings.
        trades.rev().take(MAX_TRADE_COUNT)
    }

    pub fn count_trades(&self) -> usize {
        self.listings.iter().map(|(_, history)| history.trades.len()).sum()
    }

    /// Returns the latest trades up to the update `last_index`.
    pub fn list_trades(&self, last_index: u64, max_count: usize) -> TradeList {
        let trades = self.iter_trades().skip_while(|(_, trade)| trade.feed_index > last_index);
        let trades =
            Vec::from_iter(trades.take(max_count).map(|(pair, trade)| trade.to_trade(pair)));
        let oldest = self.iter_trades().nth(MAX_TRADE_COUNT - 1);
        let evicted_until_s = oldest.map(|(_, trade)| trade.time.0 / NANOSECONDS_PER_SECOND + 1);
        let newest_index = self.iter_trades().next().map(|(_, trade)| trade.feed_index);
        let is_short = oldest.is_some() && trades.len() < max_count;
        TradeList {
            trades,
            complete_since: evicted_until_s.max(self.find_complete_second()).map(convert_seconds),
            evicting_index: newest_index.filter(|&index| is_short && index > last_index),
        }
    }

    /// Returns the latest candles that lack no trade, oldest first.
    pub fn list_candles(&self, interval_s: NonZeroU32, max_count: usize) -> CandleList {
        let mut merged = CandleSeries::new(interval_s.get().into());
        for (pair, history) in &self.listings {
            merged.append_series(history.get_series(merged.interval_s), |candle| {
                candle.to_decimals(pair)
            });
        }
        self.gaps.iter().for_each(|gap| merged.remove_candles(&gap.times_s));
        let mut list = merged.into_list(self.complete_since_s, max_count);
        let gap_end_s = self.gaps.last().map(|gap| gap.times_s.end);
        let gap_end_s = gap_end_s.map(|end_s| end_s.next_multiple_of(interval_s.get().into()));
        list.complete_since = list.complete_since.max(gap_end_s.map(convert_seconds));
        list
    }

    /// Covers the minutes from `start_s` on that lack no trade.
    pub fn compute_statistics(&self, start_s: u64) -> Statistics {
        let since_s = start_s
            .max(self.find_complete_second().unwrap_or(0))
            .next_multiple_of(STATISTICS_INTERVAL_S);
        let totals = self.listings.iter().filter_map(|(pair, history)| {
            Some(history.get_series(STATISTICS_INTERVAL_S).merge_since(since_s)?.to_decimals(pair))
        });
        // A gap may have a later trade.
        let min_index = self.gaps.last().map_or(0, |gap| gap.end_index);
        let last = self.iter_trades().next().filter(|(_, trade)| trade.feed_index >= min_index);
        let last_price = last.map(|(pair, trade)| trade.to_trade(pair).price);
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
            json!([history.indexes, candles, view.list_trades(u64::MAX, usize::MAX).trades])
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
    fn gap_keeps_earlier_rows_and_omits_those_that_may_lack_a_trade() {
        let pair = create_pair();
        let mut history = create_history(&pair, 610..960);
        history.prepend_range(create_history(&pair, 1..370));
        let view = history.select_pair(|_| Some(&pair));
        let list = view.list_trades(u64::MAX, usize::MAX);
        assert_eq!((list.trades.len(), list.complete_since), (719, Some(convert_seconds(306))));
        let list = view.list_candles(NonZeroU32::new(60).unwrap(), usize::MAX);
        let times = Vec::from_iter(list.candles.iter().map(|candle| candle.time));
        assert_eq!(times, [0, 60, 120, 360, 420].map(convert_seconds));
        assert_eq!(list.complete_since, Some(convert_seconds(360)));
        assert_eq!(json!(view.compute_statistics(0))["since"], json!(convert_seconds(360)));

        let mut history = create_history(&pair, 610..610);
        history.prepend_range(create_history(&pair, 1..370));
        let statistics = history.select_pair(|_| Some(&pair)).compute_statistics(0);
        assert_eq!(json!(statistics)["last"], json!(null));
    }

    #[test]
    fn list_says_if_later_trades_have_evicted_its_own() {
        let pair = create_pair();
        let history = create_history(&pair, 1..1501);
        for (last_index, expected) in [(600, (100, None)), (599, (99, Some(1500)))] {
            let list = history.select_pair(|_| Some(&pair)).list_trades(last_index, 100);
            assert_eq!((list.trades.len(), list.evicting_index), expected);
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
