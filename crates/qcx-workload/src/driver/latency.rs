//! Exact latency percentiles.

use super::INFINITE_LATENCY_US;
use serde::Serialize;
use std::fmt;
use std::time::Duration;

/// Nearest-rank percentiles in milliseconds. All are 0 without samples. JSON shows infinity as null.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct LatencySummary {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

/// Converts a finite latency to microseconds.
pub fn to_latency_us(latency: Duration) -> u32 {
    latency.as_micros().min(u128::from(INFINITE_LATENCY_US - 1)) as u32
}

/// Collects latencies in microseconds.
impl FromIterator<u32> for LatencySummary {
    fn from_iter<I: IntoIterator<Item = u32>>(latencies_us: I) -> Self {
        let mut latencies_us = Vec::from_iter(latencies_us);
        if latencies_us.is_empty() {
            return Self::default();
        }
        let [p50, p99, p999, max] = [500, 990, 999, 1000].map(|per_mille| {
            let index = (latencies_us.len() * per_mille).div_ceil(1000) - 1;
            match *latencies_us.select_nth_unstable(index).1 {
                INFINITE_LATENCY_US => f64::INFINITY,
                latency_us => f64::from(latency_us) / 1000.0,
            }
        });
        Self { p50, p99, p999, max }
    }
}

impl fmt::Display for LatencySummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50, p99, p999, max } = self;
        write!(formatter, "p50 {p50:.2} p99 {p99:.2} p99.9 {p999:.2} max {max:.2} ms")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unanswered_events_count_as_infinite() {
        let latencies_us = (1..=998).map(|rank| rank * 1000).chain([INFINITE_LATENCY_US; 2]);
        let expected =
            LatencySummary { p50: 500.0, p99: 990.0, p999: f64::INFINITY, max: f64::INFINITY };
        assert_eq!(latencies_us.collect::<LatencySummary>(), expected);
    }
}
