//! The execution rules of a shard and the trading rules of a pair. Administrators set both.

use crate::genesis::Market;
use crate::{Amount, Price};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The largest fee rate, in parts per million: 10%.
pub const MAX_FEE_PPM: u32 = 100_000;
/// The value of an unset `max_open_orders` with `Capability::DefaultOpenOrderLimit`.
pub const DEFAULT_MAX_OPEN_ORDERS: u32 = 1_000_000;

/// The execution rules that a shard applies. Results under a released version never change, so
/// old history replays to the same receipts and state roots. `crate::capability` lists the
/// differences.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RulesVersion {
    /// The rules of release 0.1.0.
    #[default]
    V1,
    /// The rules of release 0.2.0.
    V2,
    /// The rules of the first builds of release 0.3.0.
    V3,
    /// The rules of release 0.3.0.
    V4,
    /// The rules of release 0.4.0.
    V5,
    V6,
    /// Only for the test of rolling upgrades. See `docs/extending.md`.
    #[cfg(feature = "next-rules")]
    V7,
}

impl RulesVersion {
    pub const LATEST: Self = Self::ALL[Self::ALL.len() - 1];
    pub const ALL: &[Self] = &[
        Self::V1,
        Self::V2,
        Self::V3,
        Self::V4,
        Self::V5,
        Self::V6,
        #[cfg(feature = "next-rules")]
        Self::V7,
    ];

    pub fn from_number(number: u32) -> Option<Self> {
        Self::ALL.iter().copied().find(|version| version.to_number() == number)
    }

    /// The latest version that a shard under these rules activates. No release may raise it: a node
    /// rejects a later version although it cannot know whether some release has that.
    pub fn get_max_successor(self) -> RulesNumber {
        RulesNumber(self.max(Self::V5).to_number() + 1)
    }

    pub const fn to_number(self) -> u32 {
        self as u32 + 1
    }
}

/// A rules version that this release need not have. It has the encodings of `RulesVersion`: the
/// number minus 1, and text such as `"v5"`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RulesNumber(pub u32);

impl From<RulesVersion> for RulesNumber {
    fn from(version: RulesVersion) -> Self {
        Self(version.to_number())
    }
}

impl std::fmt::Display for RulesNumber {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

impl Serialize for RulesNumber {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(&format_args!("v{self}"))
        } else {
            serializer.serialize_u32(self.0.wrapping_sub(1))
        }
    }
}

impl<'de> Deserialize<'de> for RulesNumber {
    fn deserialize<D: Deserializer<'de>>(source: D) -> Result<Self, D::Error> {
        if !source.is_human_readable() {
            return Ok(Self(u32::deserialize(source)?.wrapping_add(1)));
        }
        let text = String::deserialize(source)?;
        let number = text.strip_prefix('v').and_then(|digits| digits.parse().ok());
        (number.map(Self)).ok_or_else(|| {
            Error::custom(format_args!("{text:?} is not a rules version such as v5"))
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub market: Market,
    pub rules: MarketRules,
}

/// The default, which genesis pairs start with, is an open market with no fee and no price limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MarketRules {
    pub status: MarketStatus,
    /// A resting order keeps the rate that applied when it was placed.
    pub maker_fee_ppm: u32,
    pub taker_fee_ppm: u32,
    /// Limit prices must be inside the band. A market order uses its edge as a limit.
    pub price_band: Option<PriceBand>,
    /// The smallest price × quantity of a limit order, in the quote asset.
    pub min_notional: Amount,
    /// An order that can rest is rejected if its account has this many open orders in the shard.
    /// `None` means `DEFAULT_MAX_OPEN_ORDERS`.
    pub max_open_orders: Option<u32>,
}

impl MarketRules {
    pub fn is_valid(&self) -> bool {
        self.maker_fee_ppm.max(self.taker_fee_ppm) <= MAX_FEE_PPM
            && self.price_band.is_none_or(|band| band.min <= band.max)
    }
}

/// A greater status is stricter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MarketStatus {
    #[default]
    Open,
    /// Rejects place and replace.
    CancelOnly,
    /// Rejects every order event. Expiry and the dead-man switch still remove orders.
    Halted,
}

/// An inclusive range of prices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PriceBand {
    pub min: Price,
    pub max: Price,
}
