//! Trading modes and the dynamic band.

use super::ReferenceShard;
use super::controls::Setting;
use super::venue::require_that;
use qcx_protocol::event::{Order, Side, TimeInForce};
use qcx_protocol::outcome::RejectReason::{self, *};
use qcx_protocol::protection::*;
use qcx_protocol::rules::{PriceBand, RulesVersion};
use qcx_protocol::*;

const STEP_COUNT: u64 = 10;

/// The prices of a pair that has traded.
#[derive(Clone, Debug)]
pub struct RecentPrices {
    pub last_price: Price,
    last_trade_time: Timestamp,
    /// The last price at the end of each step up to `last_trade_time`, oldest first.
    closing_prices: Vec<Price>,
}

impl ReferenceShard {
    pub(super) fn set_protection(&mut self, change: &ProtectionChange) -> Result<(), RejectReason> {
        require_that(self.rules_version >= RulesVersion::V5, UnsupportedAction)?;
        let mut listing = self.find_current_listing(change.pair)?;
        let Protection { mode, band_ppm, band_window_s } = &mut listing.protection;
        *mode = change.mode.unwrap_or(*mode);
        *band_ppm = change.band_ppm.unwrap_or(*band_ppm);
        *band_window_s = change.band_window_s.unwrap_or(*band_window_s);
        require_that(*band_ppm <= 1_000_000 && (1..=86_400).contains(band_window_s), InvalidRules)?;
        let changes_all = self.rules_version < RulesVersion::V6;
        let settings = [
            (changes_all || change.mode.is_some()).then_some(Setting::Mode(change.pair)),
            (changes_all || change.band_ppm.is_some()).then_some(Setting::Band(change.pair)),
            (changes_all || change.band_window_s.is_some())
                .then_some(Setting::BandWindow(change.pair)),
        ];
        for setting in settings.into_iter().flatten() {
            self.controls.check_order(setting, change.proposed_at)?;
        }
        for setting in settings.into_iter().flatten() {
            self.record_change(setting, change.proposed_at);
        }
        self.listings.insert(change.pair, listing);
        Ok(())
    }

    pub(super) fn check_mode(&self, order: &Order) -> Result<(), RejectReason> {
        use TimeInForce::{Fok, Ioc};
        match (self.listings[&order.pair].protection.mode, order.price, order.time_in_force) {
            (TradingMode::LimitOnly, None, _) => Err(LimitOnlyMode),
            (TradingMode::PostOnly, None, _) | (TradingMode::PostOnly, _, Ioc | Fok) => {
                Err(PostOnlyMode)
            }
            _ => Ok(()),
        }
    }

    /// Returns the closing prices of the last ten steps, and whether the pair has traded within
    /// its window. Before rules version 6, that is the current step and the nine before it.
    fn list_closing_prices(&self, pair: PairId) -> Option<(Vec<Price>, bool)> {
        let recent = self.recent_prices.get(&pair)?;
        let step_ns = u64::from(self.listings[&pair].protection.band_window_s) * 100_000_000;
        let ended_steps = recent.last_trade_time.0 / step_ns..self.time.0 / step_ns;
        let mut prices = recent.closing_prices.clone();
        for _ in ended_steps.clone().take(STEP_COUNT as usize) {
            prices.remove(0);
            prices.push(recent.last_price);
        }
        let is_recent = match self.rules_version {
            RulesVersion::V5 => ended_steps.end < ended_steps.start + STEP_COUNT,
            _ => self.time.0 - recent.last_trade_time.0 < step_ns * STEP_COUNT,
        };
        Some((prices, is_recent))
    }

    pub(super) fn record_trade_price(&mut self, pair: PairId, price: Price) {
        if self.rules_version < RulesVersion::V5 {
            return;
        }
        self.traded_prices.insert((pair, price));
        let closing_prices = match self.list_closing_prices(pair) {
            Some((prices, true)) => prices,
            _ => vec![price; STEP_COUNT as usize],
        };
        let recent = RecentPrices { last_price: price, last_trade_time: self.time, closing_prices };
        self.recent_prices.insert(pair, recent);
    }

    pub(super) fn copy_recent_prices(
        &mut self,
        pair: PairId,
        successor: PairId,
        convert_price: impl Fn(Price) -> Price,
    ) {
        if let Some(mut recent) = self.recent_prices.get(&pair).cloned() {
            for price in recent.closing_prices.iter_mut().chain([&mut recent.last_price]) {
                *price = convert_price(*price);
            }
            self.recent_prices.insert(successor, recent);
        }
    }

    fn compute_band(&self, pair: PairId, prices: &[Price]) -> Option<PriceBand> {
        let band_ppm = u128::from(self.listings[&pair].protection.band_ppm);
        let sum: u128 = prices.iter().map(|price| u128::from(price.0)).sum();
        let mean = sum.checked_div(prices.len() as u128).filter(|_| band_ppm > 0)?;
        let width = (mean * band_ppm / 1_000_000).max(1);
        let [min, max] = [mean.saturating_sub(width), mean + width]
            .map(|edge| Price(edge.clamp(1, u64::MAX.into()) as u64));
        Some(PriceBand { min, max })
    }

    pub(super) fn describe_protection(&self, pair: PairId) -> Option<PairProtection> {
        let protection = self.listings.get(&pair)?.protection;
        let (prices, _) = self.list_closing_prices(pair).unwrap_or_default();
        Some(PairProtection { protection, band: self.compute_band(pair, &prices) })
    }

    /// Returns the worst price at which the band lets `order` trade.
    pub(super) fn find_band_edge(
        &self,
        &Order { pair, side, price, .. }: &Order,
        best_price: Option<Price>,
    ) -> Option<Price> {
        if self.listings[&pair].protection.band_ppm == 0 {
            return None;
        }
        let prices = match self.list_closing_prices(pair) {
            Some((prices, is_recent)) if is_recent || price.is_none() => prices,
            _ => vec![best_price?],
        };
        let band = self.compute_band(pair, &prices)?;
        Some(if side == Side::Buy { band.max } else { band.min })
    }
}
