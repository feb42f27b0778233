//! Exact non-negative decimals.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::fmt;
use std::str::FromStr;

const DECIMAL_PLACES: usize = 18;

/// A decimal in units of 10^-18. JSON and TOML hold it as a decimal string.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Amount(pub u128);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AmountError {
    #[error("{0:?} is not a non-negative decimal number such as 42.5")]
    Malformed(String),
    #[error("{0} has more than 18 decimal places")]
    TooPrecise(String),
    #[error("{0} overflows the supported range")]
    Overflow(String),
    #[error("{value} is not a positive multiple of {step}")]
    OffGrid { value: Amount, step: Amount },
}

impl Amount {
    pub const ZERO: Self = Self(0);
    pub const ONE: Self = Self(10u128.pow(DECIMAL_PLACES as u32));

    pub const fn from_integer(value: u64) -> Self {
        Self(value as u128 * Self::ONE.0)
    }

    /// Returns `self × count`, or `None` on overflow.
    pub fn checked_scale(self, count: u64) -> Option<Self> {
        self.0.checked_mul(u128::from(count)).map(Self)
    }

    /// Returns the decimal product, or `None` if it overflows or needs rounding.
    pub fn checked_mul(self, other: Self) -> Option<Self> {
        let one = Self::ONE.0;
        let (integer, fraction) = (self.0 / one, self.0 % one);
        let fraction_product = fraction * (other.0 % one);
        if !fraction_product.is_multiple_of(one) {
            return None;
        }
        let product = integer.checked_mul(other.0)?.checked_add(fraction * (other.0 / one))?;
        product.checked_add(fraction_product / one).map(Self)
    }

    /// Returns `self / step` if that is a positive 64-bit integer.
    pub fn count_steps(self, step: Self) -> Result<u64, AmountError> {
        if self.0 == 0 || !self.0.is_multiple_of(step.0) {
            return Err(AmountError::OffGrid { value: self, step });
        }
        u64::try_from(self.0 / step.0).map_err(|_| AmountError::Overflow(self.to_string()))
    }
}

impl FromStr for Amount {
    type Err = AmountError;

    fn from_str(text: &str) -> Result<Self, AmountError> {
        let (integer, fraction) = text.split_once('.').unwrap_or((text, ""));
        let is_numeric = integer.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit());
        if !is_numeric || integer.len() + fraction.len() == 0 {
            return Err(AmountError::Malformed(text.to_owned()));
        }
        let fraction = fraction.trim_end_matches('0');
        let Some(padding) = DECIMAL_PLACES.checked_sub(fraction.len()) else {
            return Err(AmountError::TooPrecise(text.to_owned()));
        };
        (integer.bytes().chain(fraction.bytes()))
            .try_fold(0u128, |value, digit| {
                value.checked_mul(10)?.checked_add((digit - b'0').into())
            })
            .and_then(|value| value.checked_mul(10u128.pow(padding as u32)))
            .map(Self)
            .ok_or_else(|| AmountError::Overflow(text.to_owned()))
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (whole, fraction) = (self.0 / Self::ONE.0, (self.0 % Self::ONE.0) as u64);
        if fraction == 0 && formatter.width().is_none() {
            return write!(formatter, "{whole}");
        }
        // 39 digits and the decimal point.
        let mut text = String::with_capacity(40);
        fmt::write(&mut text, format_args!("{whole}.{fraction:018}"))?;
        formatter.pad(text.trim_end_matches('0').trim_end_matches('.'))
    }
}

impl Serialize for Amount {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            self.0.serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Amount {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
        } else {
            u128::deserialize(deserializer).map(Self)
        }
    }
}
