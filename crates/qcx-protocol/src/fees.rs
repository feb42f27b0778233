//! Fee tiers and maker rebates. `docs/matching.md` specifies both.

use crate::rules::{MAX_FEE_PPM, MarketRules};
use crate::{Amount, Sequence, Timestamp};
use serde::{Deserialize, Serialize};

/// An account's tier, which limits each rate of every pair, or the rates that result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeeRates {
    pub maker_fee_ppm: u32,
    pub taker_fee_ppm: u32,
    /// What a maker receives, up to the taker's fee. It requires a `maker_fee_ppm` of 0.
    pub maker_rebate_ppm: u32,
}

impl FeeRates {
    pub fn is_valid(&self) -> bool {
        self.maker_fee_ppm.max(self.taker_fee_ppm).max(self.maker_rebate_ppm) <= MAX_FEE_PPM
            && (self.maker_fee_ppm == 0 || self.maker_rebate_ppm == 0)
    }
}

impl MarketRules {
    /// Returns the rates that an account with `tier` pays in this pair.
    #[inline]
    pub fn apply_tier(&self, tier: Option<FeeRates>) -> FeeRates {
        let Self { maker_fee_ppm, taker_fee_ppm, .. } = *self;
        match tier {
            None => FeeRates { maker_fee_ppm, taker_fee_ppm, maker_rebate_ppm: 0 },
            Some(tier) => FeeRates {
                maker_fee_ppm: maker_fee_ppm.min(tier.maker_fee_ppm),
                taker_fee_ppm: taker_fee_ppm.min(tier.taker_fee_ppm),
                ..tier
            },
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeeTierChange {
    /// `None` removes the account's tier.
    pub tier: Option<FeeRates>,
    /// See `crate::controls`.
    pub proposed_at: Timestamp,
}

/// What a maker has received for one trade, in the quote asset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rebate {
    pub sequence: Sequence,
    pub fill_index: u32,
    pub amount: Amount,
}
