//! The latency budget: each event's latency, divided into the hops of its path.
//!
//! The clients' times are joined with the nodes' block timelines by the height of each receipt.
//! All processes of a local run share one clock.

use super::RowIndex;
use crate::testbed::timelines::{QuorumTimelines, StepTimes};
use qcx_protocol::{Genesis, Timestamp};
use qcx_workload::driver::{EventSample, LatencySummary, LoadResult};
use rayon::prelude::*;
use serde::Serialize;
use std::fmt;
use std::time::Duration;

/// Each hop is named after the step that ends it.
const HOP_NAMES: [&str; 9] =
    ["submit", "sign", "seal", "propose", "vote", "order_vote", "commit", "execute", "receipt"];

type HopDurations = [Duration; HOP_NAMES.len()];

#[derive(Debug, Serialize)]
pub struct LatencyBudget {
    /// The events whose blocks three nodes still held in their timelines.
    covered_percent: f64,
    hops: Vec<Hop>,
}

/// Means over the events that took at most the p50, at most the p99, and more than the p99.
#[derive(Debug, Serialize)]
struct Hop {
    name: &'static str,
    fastest_half_ms: f64,
    fastest_99_percent_ms: f64,
    slowest_percent_ms: f64,
}

#[derive(Clone, Copy, Default)]
struct Cohort {
    event_count: u64,
    sums: HopDurations,
}

impl Cohort {
    fn merge(self, other: Self) -> Self {
        let sums = std::array::from_fn(|index| self.sums[index] + other.sums[index]);
        Self { event_count: self.event_count + other.event_count, sums }
    }

    fn compute_mean_ms(&self, hop_index: usize) -> f64 {
        1000.0 * self.sums[hop_index].as_secs_f64() / self.event_count.max(1) as f64
    }
}

/// A step that was skipped, or that preceded the previous one, takes no time. So the hops always
/// sum to the event's latency.
fn divide_latency(sample: &EventSample, scheduled_at: Timestamp, steps: StepTimes) -> HopDurations {
    let to_duration = |latency_us: u32| Duration::from_micros(latency_us.into());
    let received_at = scheduled_at + to_duration(sample.receipt_latency_us);
    let submitted_at = scheduled_at + to_duration(sample.send_lag_us);
    let sent_at = received_at - to_duration(sample.admitted_latency_us);
    let mut ends = [Some(submitted_at), Some(sent_at)].into_iter().chain(steps);
    let mut start = scheduled_at;
    std::array::from_fn(|_| {
        let end = ends.next().map_or(received_at, |end| end.unwrap_or(start));
        let end = end.clamp(start, received_at);
        end - std::mem::replace(&mut start, end)
    })
}

impl LatencyBudget {
    /// `latency` summarizes the times to the receipts. Returns `None` if no event is covered.
    pub fn compute(
        genesis: &Genesis,
        result: &LoadResult,
        index: &RowIndex,
        timelines: &QuorumTimelines,
        latency: LatencySummary,
    ) -> Option<Self> {
        let classify_sample = |sample: &EventSample| {
            let row = &index.rows[sample.row_index as usize];
            let group = genesis.get_group(index.shards[&row.pair])?;
            let steps = *timelines.get(&(group, sample.height.into()))?;
            let scheduled_at = result.started_at + Duration::from_micros(row.time_us.max(0) as u64);
            let latency_ms = f64::from(sample.receipt_latency_us) / 1000.0;
            let mut cohorts = [Cohort::default(); 3];
            cohorts
                [usize::from(latency_ms > latency.p50) + usize::from(latency_ms > latency.p99)] =
                Cohort { event_count: 1, sums: divide_latency(sample, scheduled_at, steps) };
            Some(cohorts)
        };
        let [fast, middle, slow] =
            result.samples.par_iter().filter_map(classify_sample).reduce_with(|left, right| {
                std::array::from_fn(|index| left[index].merge(right[index]))
            })?;
        let hops = HOP_NAMES.into_iter().enumerate().map(|(index, name)| Hop {
            name,
            fastest_half_ms: fast.compute_mean_ms(index),
            fastest_99_percent_ms: fast.merge(middle).compute_mean_ms(index),
            slowest_percent_ms: slow.compute_mean_ms(index),
        });
        let covered_count = fast.merge(middle).merge(slow).event_count;
        let covered_percent = 100.0 * covered_count as f64 / result.samples.len() as f64;
        Some(Self { covered_percent, hops: hops.collect() })
    }
}

impl fmt::Display for LatencyBudget {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(output, "mean ms of the fastest 99% / slowest 1% until")?;
        self.hops.iter().try_for_each(|hop| {
            let Hop { name, fastest_99_percent_ms, slowest_percent_ms, .. } = hop;
            write!(output, " {name} {fastest_99_percent_ms:.2}/{slowest_percent_ms:.1}")
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hops_sum_to_the_latency_despite_skipped_and_reordered_steps() {
        let sample = EventSample {
            send_lag_us: 100,
            receipt_latency_us: 5000,
            admitted_latency_us: 4700,
            ..EventSample::new(0)
        };
        let steps_us = [Some(1000), Some(900), Some(2000), None, Some(3500), Some(6000)];
        let steps = steps_us.map(|time_us| time_us.map(|time_us| Timestamp(time_us * 1000)));
        let expected = [100, 200, 700, 0, 1000, 0, 1500, 1500, 0].map(Duration::from_micros);
        assert_eq!(divide_latency(&sample, Timestamp::ZERO, steps), expected);
    }
}
