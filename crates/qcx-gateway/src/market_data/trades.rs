//! A pair's recent trades and candles, in memory.

use crate::values::{Time, add_amounts};
use qcx_protocol::event::Side;
use qcx_protocol::{Amount, Timestamp};
use serde::Serialize;
use std::collections::VecDeque;
use std::num::NonZeroU16;
use std::sync::Arc;

const MAX_TRADE_COUNT: usize = 1000;
const MAX_CANDLE_COUNT: usize = 3600;

#[derive(Clone, Serialize)]
pub struct Trade {
    pub trade_id: Arc<str>,
    pub price: Amount,
    pub quantity: Amount,
    pub taker_side: Side,
    pub time: Time,
}

#[derive(Clone, Copy, Serialize)]
pub struct Candle {
    time: Time,
    open: Amount,
    high: Amount,
    low: Amount,
    close: Amount,
    volume: Amount,
}

#[derive(Default)]
pub struct TradeHistory {
    /// Newest first.
    trades: VecDeque<Trade>,
    /// One for each second with a trade, oldest first.
    candles: VecDeque<Candle>,
}

impl TradeHistory {
    pub fn add_trade(&mut self, trade: Trade) {
        let Trade { time, price, quantity: volume, .. } = trade;
        let candle = Candle { time, open: price, high: price, low: price, close: price, volume };
        merge_candle(&mut self.candles, candle, NonZeroU16::MIN);
        self.candles.drain(..self.candles.len().saturating_sub(MAX_CANDLE_COUNT));
        self.trades.push_front(trade);
        self.trades.truncate(MAX_TRADE_COUNT);
    }

    pub fn list_trades(&self, max_count: usize) -> Vec<Trade> {
        self.trades.iter().take(max_count).cloned().collect()
    }

    pub fn list_candles(&self, interval_seconds: NonZeroU16) -> VecDeque<Candle> {
        let mut merged = VecDeque::new();
        self.candles.iter().for_each(|&candle| merge_candle(&mut merged, candle, interval_seconds));
        merged
    }
}

fn merge_candle(candles: &mut VecDeque<Candle>, next: Candle, interval_seconds: NonZeroU16) {
    let interval_ns = u64::from(interval_seconds.get()) * 1_000_000_000;
    let time = Time(Timestamp(next.time.0.0 / interval_ns * interval_ns));
    match candles.back_mut() {
        Some(last) if last.time == time => {
            (last.high, last.low) = (last.high.max(next.high), last.low.min(next.low));
            (last.close, last.volume) = (next.close, add_amounts(last.volume, next.volume));
        }
        _ => candles.push_back(Candle { time, ..next }),
    }
}
