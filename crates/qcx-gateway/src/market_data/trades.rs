//! The trades and candles of a contiguous range of one shard's market feed.

use crate::values::{Time, scale_step};
use qcx_client::Pair;
use qcx_protocol::event::Side;
use qcx_protocol::market_data::{BookChange, BookChangeKind, MarketUpdate};
use qcx_protocol::trade::TradeId;
use qcx_protocol::{Amount, PairId, Price, Timestamp};
use serde::Serialize;
use std::collections::{HashMap, VecDeque};
use std::num::NonZeroU16;

pub const MAX_TRADE_COUNT: usize = 1000;
const MAX_CANDLE_COUNT: usize = 3600;
/// The stored intervals, in descending order. Every other interval is merged from one of them.
const STORED_INTERVALS_S: [u64; 2] = [60, 1];
const NANOSECONDS_PER_SECOND: u64 = 1_000_000_000;

#[derive(Serialize)]
pub struct Trade {
    trade_id: String,
    price: Amount,
    quantity: Amount,
    taker_side: Side,
    time: Time,
}

#[derive(Serialize)]
pub struct Candle {
    time: Time,
    open: Amount,
    high: Amount,
    low: Amount,
    close: Amount,
    volume: Amount,
}

#[derive(Serialize)]
pub struct CandleList {
    pub candles: Vec<Candle>,
    /// Candles that start earlier are omitted. `None` if the pair's first trade is covered.
    complete_since: Option<Time>,
}

/// A trade in ticks and lots.
#[derive(Clone, Copy)]
pub struct TradeRecord {
    /// `None` under rules version 1, where the position in the feed serves as the ID.
    id: Option<TradeId>,
    feed_index: u64,
    change_index: usize,
    time: Timestamp,
    pub change: BookChange,
}

pub fn iter_trades(update: &MarketUpdate, time: Timestamp) -> impl Iterator<Item = TradeRecord> {
    let changes = update.iter_changes().enumerate();
    let trades = changes.filter(|(_, (change, _))| change.kind == BookChangeKind::Traded);
    let feed_index = update.feed_index;
    trades.map(move |(change_index, (change, id))| TradeRecord {
        id,
        feed_index,
        change_index,
        time,
        change,
    })
}

impl TradeRecord {
    pub fn to_trade(self, pair: &Pair) -> Trade {
        Trade {
            trade_id: match self.id {
                Some(id) => id.to_string(),
                None => format!("{}-{}-{}", pair.shard, self.feed_index, self.change_index),
            },
            price: scale_step(pair.tick_size, self.change.price.0),
            quantity: scale_step(pair.lot_size, self.change.quantity.0),
            taker_side: self.change.side.opposite(),
            time: Time(self.time),
        }
    }
}

/// A candle in ticks and lots.
#[derive(Clone, Copy)]
struct CandleRecord {
    start_s: u64,
    open: Price,
    high: Price,
    low: Price,
    close: Price,
    lot_count: u128,
}

impl CandleRecord {
    fn from_trade(TradeRecord { time, change, .. }: TradeRecord) -> Self {
        let (start_s, price) = (time.0 / NANOSECONDS_PER_SECOND, change.price);
        let lot_count = change.quantity.0.into();
        Self { start_s, open: price, high: price, low: price, close: price, lot_count }
    }

    fn to_candle(self, pair: &Pair) -> Candle {
        let prices = [self.open, self.high, self.low, self.close];
        let [open, high, low, close] = prices.map(|price| scale_step(pair.tick_size, price.0));
        let volume = scale_step(pair.lot_size, self.lot_count);
        Candle { time: convert_seconds(self.start_s), open, high, low, close, volume }
    }
}

fn convert_seconds(time_s: u64) -> Time {
    Time(Timestamp(time_s.saturating_mul(NANOSECONDS_PER_SECOND)))
}

struct CandleSeries {
    interval_s: u64,
    /// One for each interval with a trade, oldest first.
    candles: VecDeque<CandleRecord>,
    /// The end of the newest candle that was evicted.
    evicted_until_s: Option<u64>,
}

impl CandleSeries {
    fn new(interval_s: u64) -> Self {
        Self { interval_s, candles: VecDeque::new(), evicted_until_s: None }
    }

    fn append_candle(&mut self, next: CandleRecord) {
        let start_s = next.start_s / self.interval_s * self.interval_s;
        match self.candles.back_mut() {
            Some(last) if last.start_s == start_s => {
                (last.high, last.low) = (last.high.max(next.high), last.low.min(next.low));
                (last.close, last.lot_count) = (next.close, last.lot_count + next.lot_count);
            }
            _ => self.candles.push_back(CandleRecord { start_s, ..next }),
        }
        if self.candles.len() > MAX_CANDLE_COUNT {
            let evicted = self.candles.pop_front();
            self.evicted_until_s = evicted.map(|candle| candle.start_s + self.interval_s);
        }
    }

    fn append_series(&mut self, newer: &Self) {
        newer.candles.iter().for_each(|&candle| self.append_candle(candle));
        self.evicted_until_s = self.evicted_until_s.max(newer.evicted_until_s);
    }
}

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
    fn append_trade(&mut self, trade: TradeRecord) {
        if self.trades.len() == MAX_TRADE_COUNT {
            self.trades.pop_front();
        }
        self.trades.push_back(trade);
    }
}

#[derive(Default)]
pub struct TradeHistory {
    pairs: HashMap<PairId, PairHistory>,
    /// No update before the range has this or a later time. `None` if no update precedes it.
    complete_since_s: Option<u64>,
}

impl TradeHistory {
    /// Starts a range at `first_index`. No earlier update has a time after `max_earlier_time`.
    pub fn new(first_index: u64, max_earlier_time: Timestamp) -> Self {
        let next_second = max_earlier_time.0 / NANOSECONDS_PER_SECOND + 1;
        Self { pairs: HashMap::new(), complete_since_s: (first_index > 1).then_some(next_second) }
    }

    pub fn append_update(&mut self, update: &MarketUpdate, time: Timestamp) {
        for trade in iter_trades(update, time) {
            let history = self.pairs.entry(trade.change.pair).or_default();
            history.append_trade(trade);
            let candle = CandleRecord::from_trade(trade);
            history.series.iter_mut().for_each(|series| series.append_candle(candle));
        }
    }

    /// The range of `older` must end where this range starts.
    pub fn prepend_range(&mut self, older: Self) {
        for (pair, newer) in std::mem::replace(self, older).pairs {
            let history = self.pairs.entry(pair).or_default();
            newer.trades.into_iter().for_each(|trade| history.append_trade(trade));
            for (series, newer_series) in history.series.iter_mut().zip(&newer.series) {
                series.append_series(newer_series);
            }
        }
    }

    /// Returns the latest trades up to the update `last_index`, newest first.
    pub fn list_trades(&self, pair: &Pair, last_index: u64, max_count: usize) -> Vec<Trade> {
        let trades = self.pairs.get(&pair.pair).into_iter().flat_map(|history| &history.trades);
        let trades = trades.rev().skip_while(|trade| trade.feed_index > last_index);
        trades.take(max_count).map(|trade| trade.to_trade(pair)).collect()
    }

    /// Returns the latest candles that lack no trade, oldest first.
    pub fn list_candles(
        &self,
        pair: &Pair,
        interval_s: NonZeroU16,
        max_count: usize,
    ) -> CandleList {
        let interval_s = u64::from(interval_s.get());
        let mut merged = CandleSeries::new(interval_s);
        let mut stored = self.pairs.get(&pair.pair).into_iter().flat_map(|history| &history.series);
        if let Some(series) = stored.find(|series| interval_s.is_multiple_of(series.interval_s)) {
            merged.append_series(series);
        }
        let since_s = self.complete_since_s.max(merged.evicted_until_s);
        let since_s = since_s.map(|time_s| time_s.next_multiple_of(interval_s));
        merged.candles.retain(|candle| Some(candle.start_s) >= since_s);
        let latest = merged.candles.range(merged.candles.len().saturating_sub(max_count)..);
        let candles = latest.map(|candle| candle.to_candle(pair)).collect();
        CandleList { candles, complete_since: since_s.map(convert_seconds) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use qcx_client::MarketDirectory;
    use qcx_protocol::Quantity;
    use qcx_protocol::testing::create_test_genesis;
    use serde_json::json;
    use std::ops::Range;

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
            let update = MarketUpdate { shard: pair.shard, feed_index, changes: vec![change] };
            history.append_update(&update, get_time(feed_index));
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
            let intervals = [1, 7, 60, 3600].map(|seconds| NonZeroU16::new(seconds).unwrap());
            let candles = intervals.map(|seconds| history.list_candles(&pair, seconds, usize::MAX));
            json!([candles, history.list_trades(&pair, u64::MAX, usize::MAX)])
        };
        assert_eq!(describe_history(actual), describe_history(expected));
    }

    #[test]
    fn candles_with_unread_or_evicted_trades_are_omitted() {
        let pair = create_pair();
        for (indexes, interval_s, since_s, candle_count) in [
            (121..600, 60_u16, 120, 3),
            (121..600, 1, 61, 239),
            (1..14_000, 7, 3402, 514),
            (1..518_400, 7200, 43_200, 30),
        ] {
            let history = create_history(&pair, indexes);
            let list = history.list_candles(&pair, interval_s.try_into().unwrap(), usize::MAX);
            let volume = scale_step(pair.lot_size, u64::from(interval_s) * UPDATES_PER_SECOND);
            assert_eq!(list.complete_since, Some(convert_seconds(since_s)));
            assert_eq!(list.candles.len(), candle_count);
            assert!(list.candles.iter().all(|candle| candle.volume == volume));
        }
    }
}
