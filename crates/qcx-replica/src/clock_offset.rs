//! The signed difference of two clocks.

use qcx_protocol::Timestamp;
use std::ops::{Add, Sub};
use std::time::Duration;

/// In nanoseconds. All arithmetic saturates, because peers choose the operands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClockOffset(i64);

impl ClockOffset {
    pub const ZERO: Self = Self(0);

    /// Returns `clock` minus `base`.
    pub fn between(clock: Timestamp, base: Timestamp) -> Self {
        let difference = i128::from(clock.0) - i128::from(base.0);
        Self(difference.clamp((-i64::MAX).into(), i64::MAX.into()) as i64)
    }

    pub fn as_millis(self) -> i64 {
        self.0 / 1_000_000
    }

    pub fn get_magnitude(self) -> Duration {
        Duration::from_nanos(self.0.unsigned_abs())
    }
}

impl From<Duration> for ClockOffset {
    fn from(duration: Duration) -> Self {
        Self(duration.as_nanos().try_into().unwrap_or(i64::MAX))
    }
}

impl Sub for ClockOffset {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0.saturating_sub(other.0))
    }
}

impl Add<ClockOffset> for Timestamp {
    type Output = Self;

    fn add(self, offset: ClockOffset) -> Self {
        Self(self.0.saturating_add_signed(offset.0))
    }
}

impl Sub<ClockOffset> for Timestamp {
    type Output = Self;

    fn sub(self, offset: ClockOffset) -> Self {
        Self(self.0.saturating_add_signed(offset.0.saturating_neg()))
    }
}
