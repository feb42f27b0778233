//! The overload controller: turns a group's backlog into the rate that each sender may still use.
//!
//! Nothing is refused while the backlog is small, or while it is a burst that drains soon. Beyond
//! that, the threshold falls geometrically with the backlog, so the backlog settles where the
//! admitted traffic equals the capacity. The threshold keeps no long-term state, so replicas with
//! similar backlogs compute similar thresholds. `journal/overload-controller.md` names the test or
//! the benchmark that detects the removal of each rule.

mod time_limit;

use super::FrontendConfig;
use super::rate::{RateEstimator, compute_decay};
use super::shedding::CANCELLATION_WEIGHT;
use qcx_protocol::Timestamp;
use std::time::Duration;
use time_limit::TimeLimit;

// Queue delays are fractions of `FrontendConfig::target_queue_delay_ms`.

/// Above this delay a queue stands, and after a burst's allowance the threshold begins to fall.
/// A lower value keeps refusing a load just below capacity after an overload.
const SHEDDING_DELAY: f64 = 0.55;
/// The further delay that divides the threshold by 10.
const DELAY_PER_DECADE: f64 = 0.17;
/// The further delay that a burst may cause. With the default target, an admitted cancellation
/// then still executes within 1 s.
const BURST_DELAY: f64 = 1.5;
/// A queue must stand this long before the drain rate shows the capacity. The sweeps at the start
/// of a crash lower that rate for some hundred milliseconds.
const MEASUREMENT_DURATION: Duration = Duration::from_millis(800);
/// A burst's allowance lasts this long, and then shrinks to zero in the same time.
const BURST_DURATION: Duration = Duration::from_millis(1500);
/// One batch shows a standing queue for at most this long. Rare batches come from a stall or a
/// slow network, and refusals shorten neither.
const MAX_DURATION_PER_BATCH: Duration = Duration::from_millis(60);
/// After this long without a batch, the drain rate is unknown.
const STALL_DURATION: Duration = Duration::from_secs(1);
/// A relayed request needs about this many round trips from its arrival to its certificate.
const ROUND_TRIPS_PER_COMMIT: f64 = 5.0;
/// A smaller backlog is not a queue, at any drain rate.
const MIN_BACKLOG_EVENTS: u64 = 2_000;

/// The threshold is at most this far below the drain rate when shedding starts, so that a brief
/// slowdown refuses no light sender.
const INITIAL_FLOOR_DECADES: f64 = 2.7;
/// The floor falls this fast while the delay exceeds `FLOOR_DELAY`, and rises as fast otherwise.
const FLOOR_DECADES_PER_SECOND: f64 = 0.7;
const FLOOR_DELAY: f64 = 1.15;
const MAX_FLOOR_DECADES: f64 = 4.0;
/// The threshold exceeds its recent mean by at most this. Otherwise heavy senders would empty their
/// queues whenever a block leaves the backlog.
const MAX_RISE_DECADES: f64 = 0.5;

/// The part of a limit's range in which the threshold for orders falls to zero. That for
/// cancellations falls to zero in the remainder.
const ORDER_RANGE: f64 = 0.75;
/// The thresholds at the ends of those parts, in events per second and sender.
const MAX_THRESHOLD: f64 = 1_000_000.0;
const MIN_THRESHOLD: f64 = 0.25;

/// A group's backlog, as one request meets it.
#[derive(Clone, Copy, Default)]
pub struct Backlog {
    /// The events that the group must execute before the request.
    pub event_count: u64,
    /// Those of them that this node has admitted.
    pub admitted_event_count: u64,
    /// The events that count against the node's memory.
    pub memory_event_count: u64,
    /// The round trip between the replicas. The events in transit are not a queue.
    pub round_trip: Duration,
}

impl Backlog {
    fn compute_transit_seconds(self) -> f64 {
        ROUND_TRIPS_PER_COMMIT * self.round_trip.as_secs_f64()
    }
}

/// The largest admitted score of an order, and how much of a cancellation's precedence remains.
#[derive(Clone, Copy)]
pub struct Threshold {
    pub orders: f64,
    /// Above 0 only when a limit is so close that no order is admitted. At 1, nothing is.
    cancellation_pressure: f64,
}

impl Threshold {
    /// `allowance` is a result of `compute_cancellation_allowance`.
    pub fn compute_for_cancellations(self, allowance: f64) -> f64 {
        (self.orders * CANCELLATION_WEIGHT).max(reduce_rate(allowance, self.cancellation_pressure))
    }
}

/// Falls geometrically from `rate` at a `pressure` of 0, and is 0 from a `pressure` of 1.
fn reduce_rate(rate: f64, pressure: f64) -> f64 {
    if pressure < 1.0 { rate * (MIN_THRESHOLD / rate).powf(pressure) } else { 0.0 }
}

#[derive(Default)]
pub struct OverloadController {
    target_delay: Duration,
    shedding_event_count: u64,
    max_event_count: u64,
    time_limit: TimeLimit,
    drain_rate: RateEstimator,
    last_batch_at: Timestamp,
    /// How long a queue has stood, less the time since then in which none has.
    standing_duration: Duration,
    /// How far the floor is below its initial value.
    floor_decades: f64,
    /// The moving average of `compute_decades`.
    mean_decades: f64,
}

impl OverloadController {
    pub fn new(config: &FrontendConfig) -> Self {
        let target_delay = Duration::from_millis(config.target_queue_delay_ms.get().into());
        Self {
            target_delay,
            time_limit: TimeLimit::new(target_delay),
            shedding_event_count: config.shedding_backlog_events,
            max_event_count: config.max_backlog_events,
            ..Self::default()
        }
    }

    /// Must be called when the backlog changes.
    pub fn record_backlog(&mut self, backlog: Backlog, now: Timestamp) {
        self.time_limit.record_backlog(backlog, now);
    }

    pub fn record_batch(&mut self, event_count: u64, backlog: Backlog, now: Timestamp) {
        let elapsed = now - std::mem::replace(&mut self.last_batch_at, now);
        let drain_rate = self.drain_rate.record_events(event_count, now);
        self.time_limit.record_batch(event_count, (drain_rate, elapsed), backlog, now);
        let delay = self.compute_queue_delay(backlog);
        self.standing_duration = if delay > SHEDDING_DELAY && elapsed < STALL_DURATION {
            (self.standing_duration + elapsed.min(MAX_DURATION_PER_BATCH)).min(2 * BURST_DURATION)
        } else {
            self.standing_duration.saturating_sub(elapsed)
        };
        let delay = delay - self.compute_burst_allowance();
        let step = elapsed.as_secs_f64() * FLOOR_DECADES_PER_SECOND;
        let step = if delay > FLOOR_DELAY { step } else { -step };
        self.floor_decades = (self.floor_decades + step).clamp(0.0, MAX_FLOOR_DECADES);
        let decades = self.compute_decades(delay);
        self.mean_decades = decades + (self.mean_decades - decades) * compute_decay(elapsed);
    }

    /// Returns `None` if every sender is admitted. `get_shard_lead` returns how far the request's
    /// shards execute ahead of the slowest one, because they do not cause that part of the delay.
    pub fn compute_threshold(
        &self,
        backlog: Backlog,
        get_shard_lead: impl FnOnce() -> Duration,
        now: Timestamp,
    ) -> Option<Threshold> {
        let mut threshold = Threshold { orders: f64::INFINITY, cancellation_pressure: 0.0 };
        if self.standing_duration >= MEASUREMENT_DURATION
            && now < self.last_batch_at + STALL_DURATION
        {
            let delay = self.compute_queue_delay(backlog) - self.compute_burst_allowance();
            let decades = self.compute_decades(delay).max(self.mean_decades - MAX_RISE_DECADES)
                - get_shard_lead().div_duration_f64(self.target_delay) / DELAY_PER_DECADE;
            if decades > 0.0 {
                threshold.orders = self.get_drain_rate() * 0.1f64.powf(decades);
            }
        }
        let pressures = [
            self.compute_memory_pressure(backlog.memory_event_count),
            self.time_limit.compute_pressure(backlog, now),
        ];
        if let Some(pressure) = pressures.into_iter().flatten().reduce(f64::max) {
            threshold.orders =
                threshold.orders.min(reduce_rate(MAX_THRESHOLD, pressure / ORDER_RANGE));
            threshold.cancellation_pressure =
                (pressure - ORDER_RANGE).max(0.0) / (1.0 - ORDER_RANGE);
        }
        threshold.orders.is_finite().then_some(threshold)
    }

    /// Returns 0 at `shedding_backlog_events`, 1 from `max_backlog_events`, and `None` below both.
    fn compute_memory_pressure(&self, event_count: u64) -> Option<f64> {
        if event_count >= self.max_event_count {
            return Some(1.0);
        }
        let excess = event_count.checked_sub(self.shedding_event_count)?;
        Some(excess as f64 / (self.max_event_count - self.shedding_event_count) as f64)
    }

    fn get_drain_rate(&self) -> f64 {
        self.drain_rate.get_rate(self.last_batch_at).max(1.0)
    }

    fn compute_queue_delay(&self, backlog: Backlog) -> f64 {
        if backlog.event_count < MIN_BACKLOG_EVENTS {
            return 0.0;
        }
        (backlog.event_count as f64 / self.get_drain_rate() - backlog.compute_transit_seconds())
            / self.target_delay.as_secs_f64()
    }

    fn compute_burst_allowance(&self) -> f64 {
        if self.standing_duration < MEASUREMENT_DURATION {
            return f64::INFINITY;
        }
        BURST_DELAY * (2.0 - self.standing_duration.div_duration_f64(BURST_DURATION)).min(1.0)
    }

    /// Returns how far the threshold is below the drain rate, in powers of ten.
    fn compute_decades(&self, delay: f64) -> f64 {
        ((delay - SHEDDING_DELAY) / DELAY_PER_DECADE)
            .clamp(0.0, INITIAL_FLOOR_DECADES + self.floor_decades)
    }
}

#[cfg(test)]
mod tests;
