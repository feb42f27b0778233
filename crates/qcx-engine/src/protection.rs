//! A pair's protection, and the recent prices from which its dynamic band follows.

use crate::controls::LatestProposal;
use qcx_protocol::capability::Capability;
use qcx_protocol::protection::Protection;
use qcx_protocol::rules::{PriceBand, RulesVersion};
use qcx_protocol::{Price, Timestamp};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A window has this many steps, which start at multiples of their length.
const STEP_COUNT: usize = 10;
const MILLION: u64 = 1_000_000;

/// Snapshots embed it. Only a pair with a band or a trade reads more than the first cache line.
#[derive(Clone, Default, Serialize, Deserialize)]
#[repr(C, align(64))]
pub(crate) struct ProtectionState {
    pub protection: Protection,
    /// Of the mode. Without `Capability::SeparateProtectionProposals`, `band_proposals` equal it.
    pub proposal: LatestProposal,
    /// 0 before the first trade.
    last_price: u64,
    last_trade_time: Timestamp,
    /// The last price at the end of each step before that of `last_trade_time`, oldest first.
    closing_prices: [u64; STEP_COUNT],
    /// Of `band_ppm` and of `band_window_s`. A snapshot has them in a table of their own.
    #[serde(skip)]
    pub band_proposals: [LatestProposal; 2],
}

impl ProtectionState {
    pub fn new(protection: Protection) -> Self {
        Self { protection, ..Self::default() }
    }

    /// Returns the state of a successor of the pair. `convert_price` returns a positive price.
    pub fn convert_prices(&self, convert_price: impl Fn(u64) -> u64) -> Self {
        if self.last_price == 0 {
            return Self::new(self.protection);
        }
        Self {
            last_price: convert_price(self.last_price),
            last_trade_time: self.last_trade_time,
            closing_prices: self.closing_prices.map(convert_price),
            ..Self::new(self.protection)
        }
    }

    /// The steps that have ended between the last trade and `time`, up to `STEP_COUNT`.
    #[inline]
    fn count_elapsed_steps(&self, time: Timestamp) -> usize {
        if time == self.last_trade_time {
            return 0;
        }
        let step_ns = u64::from(self.protection.band_window_s) * 1_000_000_000 / STEP_COUNT as u64;
        let count = (time.0 / step_ns).saturating_sub(self.last_trade_time.0 / step_ns);
        count.min(STEP_COUNT as u64) as usize
    }

    /// Whether the window that ends at `time` has a trade.
    #[inline]
    pub fn has_recent_trade(&self, time: Timestamp, rules: RulesVersion) -> bool {
        let is_recent = match rules.has_capability(Capability::WholeBandWindow) {
            true => {
                time < self.last_trade_time
                    + Duration::from_secs(self.protection.band_window_s.into())
            }
            false => self.count_elapsed_steps(time) < STEP_COUNT,
        };
        is_recent && self.last_price > 0
    }

    /// Records the first and the last price at which one taker has traded.
    #[inline]
    pub fn record_trades(
        &mut self,
        [first_price, last_price]: [u64; 2],
        time: Timestamp,
        rules: RulesVersion,
    ) {
        let step_count = self.count_elapsed_steps(time);
        if !self.has_recent_trade(time, rules) {
            self.closing_prices.fill(first_price);
        } else if step_count > 0 {
            self.closing_prices[..step_count].fill(self.last_price);
            self.closing_prices.rotate_left(step_count);
        }
        (self.last_price, self.last_trade_time) = (last_price, time);
    }

    pub fn get_last_price(&self) -> Option<u64> {
        Some(self.last_price).filter(|&price| price > 0)
    }

    #[inline]
    pub fn compute_mean(&self, time: Timestamp) -> Option<u64> {
        let (last_price, step_count) = (self.get_last_price()?, self.count_elapsed_steps(time));
        let prices = self.closing_prices[step_count..].iter();
        let sum = prices.fold(u128::from(last_price) * step_count as u128, |sum, &price| {
            sum + u128::from(price)
        });
        Some((sum / STEP_COUNT as u128) as u64)
    }

    /// Each edge is at least one tick from `reference`.
    #[inline]
    pub fn compute_band(&self, reference: u64) -> PriceBand {
        let band_ppm = u64::from(self.protection.band_ppm);
        let width = reference / MILLION * band_ppm + reference % MILLION * band_ppm / MILLION;
        PriceBand {
            min: Price(reference.saturating_sub(width.max(1)).max(1)),
            max: Price(reference.saturating_add(width.max(1))),
        }
    }
}
