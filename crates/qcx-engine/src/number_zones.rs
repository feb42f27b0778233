//! With `Capability::NumberZones`, each number space has three zones with independent floors.
//!
//! Clients allocate numbers in `Zone::Clock`. Its floor stays behind consensus time, and a quota
//! limits the used numbers ahead of that time, so no key can make the current numbers unusable.

use crate::collections::NumberSet;
use qcx_protocol::Timestamp;
use qcx_protocol::event::MIN_CLOCK_NUMBER;
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;

/// Unix times in microseconds from the year 2023 to the year 2096.
const CLOCK_NUMBERS: RangeInclusive<u64> = MIN_CLOCK_NUMBER..=3_999_999_999_999_999;
const MIN_FLOOR_LAG_MICROS: u64 = 60_000_000;
/// A number that is at most this far ahead of consensus time does not count as a future number.
const CLOCK_TOLERANCE_MICROS: u64 = 10_000_000;
/// Bounds their memory, and the interval that they can occupy to about 1 s.
const MAX_FUTURE_NUMBER_COUNT: u64 = 1 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Zone {
    Low,
    Clock,
    High,
}

impl Zone {
    #[inline]
    pub fn from_number(number: u64) -> Self {
        if number < *CLOCK_NUMBERS.start() {
            Self::Low
        } else if number <= *CLOCK_NUMBERS.end() {
            Self::Clock
        } else {
            Self::High
        }
    }

    /// The zone of a set that holds only one zone's numbers. `None` if it is empty.
    #[inline]
    pub fn from_set(numbers: &NumberSet) -> Option<Self> {
        numbers.highest().map(Self::from_number)
    }

    #[inline]
    pub fn get_max_floor(self, time: Timestamp) -> u64 {
        match self {
            Self::Clock => to_micros(time).saturating_sub(MIN_FLOOR_LAG_MICROS),
            Self::Low | Self::High => u64::MAX,
        }
    }
}

fn to_micros(time: Timestamp) -> u64 {
    time.0 / 1_000
}

fn compute_horizon(time: Timestamp) -> u64 {
    to_micros(time) + CLOCK_TOLERANCE_MICROS
}

#[inline]
pub(crate) fn is_future_number(number: u64, time: Timestamp) -> bool {
    CLOCK_NUMBERS.contains(&number) && number > compute_horizon(time)
}

/// The part of a number space that an event in the same zone as its predecessor does not read.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ZoneState {
    /// Indexed by `Zone`. The account holds the active zone's set inline, and that entry is empty.
    pub inactive_sets: [NumberSet; 3],
    /// The used numbers of `Zone::Clock` above `horizon`.
    future_count: u64,
    horizon: u64,
}

impl ZoneState {
    /// Partitions a set of `RulesVersion::V1`, and leaves `active` empty. Its floor applies to
    /// every zone, because any number below it may have executed.
    pub fn from_unpartitioned(active: &mut NumberSet) -> Self {
        let numbers = std::mem::take(active);
        let zones =
            [0..=CLOCK_NUMBERS.start() - 1, CLOCK_NUMBERS, CLOCK_NUMBERS.end() + 1..=u64::MAX];
        Self { inactive_sets: zones.map(|zone| numbers.extract_subset(zone)), ..Self::default() }
    }

    pub fn activate_zone(&mut self, zone: Zone, active: &mut NumberSet) {
        if let Some(previous) = Zone::from_set(active) {
            std::mem::swap(active, &mut self.inactive_sets[previous as usize]);
        }
        std::mem::swap(active, &mut self.inactive_sets[zone as usize]);
    }

    pub fn raise_floors(&mut self, retained_count: u64, time: Timestamp) {
        for numbers in &mut self.inactive_sets {
            if let Some(zone) = Zone::from_set(numbers) {
                numbers.raise_floor(retained_count, zone.get_max_floor(time));
            }
        }
    }

    pub fn has_future_quota(&self, clock_numbers: &NumberSet, time: Timestamp) -> bool {
        self.future_count < MAX_FUTURE_NUMBER_COUNT
            || self.count_future_numbers(clock_numbers, time) < MAX_FUTURE_NUMBER_COUNT
    }

    fn count_future_numbers(&self, clock_numbers: &NumberSet, time: Timestamp) -> u64 {
        let horizon = compute_horizon(time);
        if clock_numbers.highest() <= Some(horizon) {
            return 0;
        }
        let elapsed = self.horizon.saturating_add(1)..=horizon;
        self.future_count.saturating_sub(clock_numbers.count_numbers(elapsed))
    }

    /// Precedes each insertion of a `number` after which `clock_numbers` has a future number.
    pub fn update_future_count(&mut self, clock_numbers: &NumberSet, number: u64, time: Timestamp) {
        self.future_count = (self.count_future_numbers(clock_numbers, time))
            .saturating_add(is_future_number(number, time).into());
        self.horizon = compute_horizon(time);
    }

    /// Checks a decoded value.
    pub fn is_valid(&self, active: &NumberSet) -> bool {
        self.inactive_sets.iter().enumerate().all(|(index, numbers)| {
            let is_expected = |zone| zone as usize == index && Some(zone) != Zone::from_set(active);
            numbers.is_valid() && Zone::from_set(numbers).is_none_or(is_expected)
        })
    }
}
