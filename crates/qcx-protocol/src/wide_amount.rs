//! Exact decimals for values that can exceed the range of `Amount`.

use crate::amount::Amount;
use ruint::aliases::U256;
use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::{fmt, ops};

const DECIMAL_PLACES: usize = Amount::ONE.0.ilog10() as usize;
const VARINT_BITS: usize = 7;
const CONTINUATION_BIT: u8 = 1 << VARINT_BITS;
const MAX_VARINT_BYTES: usize = U256::BITS.div_ceil(VARINT_BITS);

/// A decimal in units of 10^-18, with 256 bits.
///
/// The engine bounds each order's value, but not a price by itself, the total of a price level or a
/// traded volume. A sum of 2^64 amounts, each of up to 2^64 steps, still fits this type.
///
/// JSON holds a decimal string. The binary form is that of `Amount`, with more bytes if necessary.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WideAmount(U256);

impl WideAmount {
    pub const ZERO: Self = Self(U256::ZERO);

    /// Converts `count` ticks or lots of size `step` to a decimal.
    pub fn from_steps(step: Amount, count: impl Into<u128>) -> Self {
        Self::from(Amount(count.into())).scale(step.0)
    }

    /// Returns `self × factor`. The product must fit.
    pub fn scale(self, factor: u128) -> Self {
        Self(self.0 * U256::from(factor))
    }

    /// Returns `self / step` if that is a 64-bit integer.
    pub fn count_steps(self, step: Amount) -> Option<u64> {
        let step = U256::from(step.0);
        let count = self.0.checked_div(step).filter(|&count| count * step == self.0)?;
        count.try_into().ok()
    }

    /// Returns `self / step` rounded down and rounded up, each if it fits 64 bits.
    ///
    /// # Panics
    /// If `step` is zero.
    pub fn round_to_steps(self, step: Amount) -> (Option<u64>, Option<u64>) {
        let step = U256::from(step.0);
        ((self.0 / step).try_into().ok(), self.0.div_ceil(step).try_into().ok())
    }

    /// Returns `None` above the range of `Amount`.
    pub fn to_amount(self) -> Option<Amount> {
        self.0.try_into().ok().map(Amount)
    }

    pub fn checked_sub(self, other: Self) -> Option<Self> {
        self.0.checked_sub(other.0).map(Self)
    }

    /// Formats `self / divisor`, rounded down to 18 decimal places, or to as many more as are
    /// necessary for `min_digit_count` significant digits. Returns `None` if `divisor` is zero.
    pub fn format_quotient(self, divisor: Self, min_digit_count: usize) -> Option<String> {
        let dividend = self.scale(Amount::ONE.0).0;
        let (mut quotient, mut remainder) =
            (dividend.checked_div(divisor.0)?, dividend % divisor.0);
        let (ten, mut decimal_places) = (U256::from(10), DECIMAL_PLACES);
        while !remainder.is_zero() && quotient * ten < ten.pow(U256::from(min_digit_count)) {
            let digit;
            (digit, remainder) = (remainder * ten).div_rem(divisor.0);
            (quotient, decimal_places) = (quotient * ten + digit, decimal_places + 1);
        }
        Some(format_decimal(quotient, decimal_places))
    }
}

fn format_decimal(unit_count: U256, decimal_places: usize) -> String {
    let mut text = format!("{:0>width$}", unit_count.to_string(), width = decimal_places + 1);
    text.insert(text.len() - decimal_places, '.');
    text.trim_end_matches('0').trim_end_matches('.').to_owned()
}

impl From<Amount> for WideAmount {
    fn from(amount: Amount) -> Self {
        Self(U256::from(amount.0))
    }
}

impl ops::Add for WideAmount {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

impl fmt::Display for WideAmount {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.to_amount() {
            Some(amount) => amount.fmt(formatter),
            None => formatter.pad(&format_decimal(self.0, DECIMAL_PLACES)),
        }
    }
}

impl Serialize for WideAmount {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return serializer.collect_str(self);
        }
        if let Some(amount) = self.to_amount() {
            return amount.serialize(serializer);
        }
        let byte_count = self.0.bit_len().div_ceil(VARINT_BITS);
        let mut bytes = serializer.serialize_tuple(byte_count)?;
        for index in 0..byte_count {
            let bits = (self.0 >> (index * VARINT_BITS)).byte(0) & !CONTINUATION_BIT;
            let flag = if index + 1 < byte_count { CONTINUATION_BIT } else { 0 };
            bytes.serialize_element(&(bits | flag))?;
        }
        bytes.end()
    }
}

/// Reads only the binary form, because no input has this type.
impl<'de> Deserialize<'de> for WideAmount {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(MAX_VARINT_BYTES, VarintVisitor)
    }
}

struct VarintVisitor;

impl<'de> Visitor<'de> for VarintVisitor {
    type Value = WideAmount;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a varint of at most 256 bits")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut bytes: A) -> Result<WideAmount, A::Error> {
        let (mut value, mut shift) = (U256::ZERO, 0);
        while let Some(byte) = bytes.next_element::<u8>()?
            && let Some(bits) = U256::from(byte & !CONTINUATION_BIT).checked_shl(shift)
        {
            value |= bits;
            if byte < CONTINUATION_BIT {
                return Ok(WideAmount(value));
            }
            shift += VARINT_BITS;
        }
        Err(A::Error::invalid_length(shift / VARINT_BITS, &self))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;
    use proptest::prelude::*;

    fn parse_amount(text: &str) -> WideAmount {
        text.parse::<Amount>().unwrap().into()
    }

    #[test]
    fn total_above_128_bits_is_exact() {
        let total = WideAmount::from_steps(Amount::from_integer(100), 4 * 10u128.pow(18));
        assert_eq!(total.to_amount(), None);
        assert_eq!((total + parse_amount("0.25")).to_string(), "400000000000000000000.25");
        assert_eq!(serde_json::json!(total), "400000000000000000000");
        assert_eq!(total.count_steps(Amount::from_integer(100)), Some(4 * 10u64.pow(18)));
        assert_eq!(total.count_steps(Amount::from_integer(300)), None);
        assert_eq!(total.count_steps(Amount::ONE), None);
    }

    #[test]
    fn quotient_keeps_its_significant_digits() {
        for (dividend, divisor, expected) in [
            ("0", "5", "0"),
            ("32000.005", "0.5", "64000.01"),
            ("2", "3", "0.666666666666666666"),
            ("0.0137", "1000000000000", "0.0000000000000137"),
            ("0.000000000000000005", "3", "0.00000000000000000166666666666666"),
            ("300000000000000000000", "0.001", "300000000000000000000000"),
        ] {
            let actual = parse_amount(dividend).format_quotient(parse_amount(divisor), 15);
            assert_eq!(actual.unwrap(), expected);
        }
        assert_eq!(parse_amount("1").format_quotient(WideAmount::ZERO, 15), None);
    }

    #[test]
    fn varint_above_256_bits_is_refused() {
        for last_bytes in [&[0x10][..], &[0x80, 0]] {
            let bytes = [&[0xff; MAX_VARINT_BYTES - 1], last_bytes].concat();
            assert!(codec::decode::<WideAmount>(&bytes).is_err());
        }
    }

    proptest! {
        #[test]
        fn binary_form_extends_that_of_an_amount(step: u128, count: u128, shift in 0..128) {
            let amount = Amount(step >> shift);
            prop_assert_eq!(codec::decode(&codec::encode(&amount)), Ok(WideAmount::from(amount)));
            let values = (WideAmount::from_steps(amount, count), 7u8);
            prop_assert_eq!(codec::decode(&codec::encode(&values)), Ok(values));
        }
    }
}
