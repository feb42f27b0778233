//! Series of candles with a bounded length.

use crate::values::Time;
use qcx_client::Pair;
use qcx_protocol::market_data::BookChange;
use qcx_protocol::{Amount, Timestamp, WideAmount};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::ops::Range;

const MAX_CANDLE_COUNT: usize = 3600;
pub const NANOSECONDS_PER_SECOND: u64 = 1_000_000_000;
pub const SECONDS_PER_DAY: u64 = 86_400;

#[derive(Serialize)]
pub struct Candle {
    pub time: Time,
    open: WideAmount,
    high: WideAmount,
    low: WideAmount,
    close: WideAmount,
    volume: WideAmount,
    quote_volume: WideAmount,
}

#[derive(Serialize)]
pub struct CandleList {
    pub candles: Vec<Candle>,
    /// Candles that start earlier may be omitted. `None` if the pair's first trade is covered.
    pub complete_since: Option<Time>,
}

/// The last price, and the trades from `since` on.
#[derive(Serialize)]
pub struct Statistics {
    last: Option<WideAmount>,
    since: Time,
    open: Option<WideAmount>,
    high: Option<WideAmount>,
    low: Option<WideAmount>,
    volume: WideAmount,
    quote_volume: WideAmount,
}

impl Statistics {
    /// `total` is in decimals.
    pub fn new(last: Option<WideAmount>, since_s: u64, total: Option<CandleRecord>) -> Self {
        let total = total.map(CandleRecord::to_candle);
        let get_field = |select: fn(&Candle) -> WideAmount| total.as_ref().map(select);
        Self {
            last,
            since: convert_seconds(since_s),
            open: get_field(|total| total.open),
            high: get_field(|total| total.high),
            low: get_field(|total| total.low),
            volume: get_field(|total| total.volume).unwrap_or_default(),
            quote_volume: get_field(|total| total.quote_volume).unwrap_or_default(),
        }
    }
}

/// A candle whose smallest unit is a tick or a lot, or after `to_decimals` a candle in decimals.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct CandleRecord {
    start_s: u64,
    /// Open, high, low and close.
    prices: [WideAmount; 4],
    volume: WideAmount,
    quote_volume: WideAmount,
}

impl CandleRecord {
    pub fn from_trade(time: Timestamp, change: BookChange) -> Self {
        let (tick_count, lot_count) = (u128::from(change.price.0), u128::from(change.quantity.0));
        let [price, volume, quote_volume] =
            [tick_count, lot_count, tick_count * lot_count].map(|count| Amount(count).into());
        let start_s = time.0 / NANOSECONDS_PER_SECOND;
        Self { start_s, prices: [price; 4], volume, quote_volume }
    }

    pub fn to_decimals(self, pair: &Pair) -> Self {
        Self {
            prices: self.prices.map(|price| price.scale(pair.tick_size.0)),
            volume: self.volume.scale(pair.lot_size.0),
            quote_volume: self.quote_volume.scale(pair.tick_lot_value().unwrap_or_default().0),
            ..self
        }
    }

    pub fn merge_next(self, next: Self) -> Self {
        let ([open, high, low, _], [_, next_high, next_low, close]) = (self.prices, next.prices);
        Self {
            prices: [open, high.max(next_high), low.min(next_low), close],
            volume: self.volume + next.volume,
            quote_volume: self.quote_volume + next.quote_volume,
            ..self
        }
    }

    fn to_candle(self) -> Candle {
        let Self { start_s, prices: [open, high, low, close], volume, quote_volume } = self;
        Candle { time: convert_seconds(start_s), open, high, low, close, volume, quote_volume }
    }
}

pub fn convert_seconds(time_s: u64) -> Time {
    Time(Timestamp(time_s.saturating_mul(NANOSECONDS_PER_SECOND)))
}

#[derive(Clone, Serialize, Deserialize)]
pub struct CandleSeries {
    pub interval_s: u64,
    /// One for each interval with a trade, oldest first.
    candles: VecDeque<CandleRecord>,
    /// The end of the newest candle that was evicted.
    evicted_until_s: Option<u64>,
}

impl CandleSeries {
    pub fn new(interval_s: u64) -> Self {
        Self { interval_s, candles: VecDeque::new(), evicted_until_s: None }
    }

    pub fn append_candle(&mut self, next: CandleRecord) {
        let start_s = next.start_s / self.interval_s * self.interval_s;
        match self.candles.back_mut() {
            Some(last) if last.start_s == start_s => *last = last.merge_next(next),
            _ => self.candles.push_back(CandleRecord { start_s, ..next }),
        }
        if self.candles.len() > MAX_CANDLE_COUNT {
            let evicted = self.candles.pop_front();
            self.evicted_until_s = evicted.map(|candle| candle.start_s + self.interval_s);
        }
    }

    pub fn append_series(&mut self, newer: &Self, convert: impl Fn(CandleRecord) -> CandleRecord) {
        newer.candles.iter().for_each(|&candle| self.append_candle(convert(candle)));
        self.evicted_until_s = self.evicted_until_s.max(newer.evicted_until_s);
    }

    /// Removes the candles that include any of `times_s`.
    pub fn remove_candles(&mut self, times_s: &Range<u64>) {
        self.candles.retain(|candle| {
            candle.start_s + self.interval_s <= times_s.start || candle.start_s >= times_s.end
        });
    }

    pub fn merge_since(&self, since_s: u64) -> Option<CandleRecord> {
        let first_index = self.candles.partition_point(|candle| candle.start_s < since_s);
        self.candles.range(first_index..).copied().reduce(CandleRecord::merge_next)
    }

    /// Returns the latest candles that lack no trade. The series is in decimals.
    pub fn into_list(mut self, complete_since_s: Option<u64>, max_count: usize) -> CandleList {
        let since_s = complete_since_s.max(self.evicted_until_s);
        let since_s = since_s.map(|time_s| time_s.next_multiple_of(self.interval_s));
        self.candles.retain(|candle| Some(candle.start_s) >= since_s);
        let latest = self.candles.range(self.candles.len().saturating_sub(max_count)..);
        let candles = latest.map(|candle| candle.to_candle()).collect();
        CandleList { candles, complete_since: since_s.map(convert_seconds) }
    }
}
