//! A pair's trading mode and dynamic band. `docs/matching.md` specifies both.

use crate::rules::{MarketStatus, PriceBand};
use crate::{Genesis, PairId, Timestamp};
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;

/// The band of a pair for which `qcx genesis` finds no other: 10%.
pub const DEFAULT_BAND_PPM: u32 = 100_000;
pub const MAX_BAND_PPM: u32 = 1_000_000;
pub const DEFAULT_BAND_WINDOW_S: u32 = 300;
pub const BAND_WINDOW_RANGE_S: RangeInclusive<u32> = 1..=86_400;

/// Restricts the new orders of a pair whose status is `MarketStatus::Open`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TradingMode {
    #[default]
    Normal,
    /// Rejects market orders.
    LimitOnly,
    /// Accepts only orders that rest without a trade.
    PostOnly,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Protection {
    pub mode: TradingMode,
    /// The distance of each edge from the reference price, in millionths of it. 0 disables the band.
    pub band_ppm: u32,
    /// The period over which the reference price is a mean.
    pub band_window_s: u32,
}

impl Default for Protection {
    fn default() -> Self {
        Self { mode: TradingMode::Normal, band_ppm: 0, band_window_s: DEFAULT_BAND_WINDOW_S }
    }
}

impl Protection {
    pub fn is_valid(&self) -> bool {
        self.band_ppm <= MAX_BAND_PPM && BAND_WINDOW_RANGE_S.contains(&self.band_window_s)
    }
}

/// Sets the fields of a pair's `Protection` that are not `None`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProtectionChange {
    pub pair: PairId,
    pub mode: Option<TradingMode>,
    pub band_ppm: Option<u32>,
    pub band_window_s: Option<u32>,
    /// See `crate::controls`.
    pub proposed_at: Timestamp,
}

/// A pair's protection at the time of a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PairProtection {
    pub protection: Protection,
    /// The edges around the mean price. `None` without a band, and before the pair's first trade.
    pub band: Option<PriceBand>,
}

/// The status and the mode that a pair has from a market update on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PairStatus {
    pub pair: PairId,
    /// The stricter of the pair's and the venue's status. A delisted pair is halted.
    pub status: MarketStatus,
    pub mode: TradingMode,
}

/// The `Protection::band_ppm` with which pairs start.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InitialBands {
    /// It also applies to the pairs that are listed later.
    pub default_ppm: u32,
    pub exceptions: Vec<PairBand>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PairBand {
    pub pair: PairId,
    pub band_ppm: u32,
}

impl Genesis {
    /// Returns the protection that `pair` has when it is listed.
    pub fn get_initial_protection(&self, pair: PairId) -> Protection {
        let band_ppm = self.dynamic_bands.as_ref().map_or(0, |bands| {
            let exception = bands.exceptions.iter().find(|band| band.pair == pair);
            exception.map_or(bands.default_ppm, |band| band.band_ppm)
        });
        Protection { band_ppm, ..Protection::default() }
    }
}
