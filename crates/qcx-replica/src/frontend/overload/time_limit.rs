//! Limits in time the backlog that this node has admitted; see journal/time-limit-of-a-backlog.md.
//!
//! The controller's queue delay needs frequent batches, which a stall and an overload of ordering
//! both lack. This limit needs none. It ignores the events that only peers have admitted, because a
//! faulty operator can add those at will, and no refusal removes them.

use super::{Backlog, MEASUREMENT_DURATION, SHEDDING_DELAY, STALL_DURATION};
use crate::frontend::rate::compute_mean_share;
use qcx_protocol::Timestamp;
use std::time::Duration;

/// The limit's range starts at this multiple of the target delay, and is as long.
const LIMIT_DELAY: f64 = 1.8;
/// Any server executes this many events within that time.
const MIN_EVENT_COUNT: f64 = 20_000.0;
/// A burst that is already above the limit gets this pressure, at which only heavy senders are
/// refused. If that stops its growth, light senders lose nothing.
const INITIAL_PRESSURE: f64 = 0.4;
/// Clients send their queues when a stall ends, so the limit outlasts a queue by up to this, less
/// `MEASUREMENT_DURATION`.
const MAX_STANDING_DURATION: Duration = Duration::from_secs(3);
/// Short, because the capacity in events falls severalfold when they stop sharing signatures.
const PEAK_TIME_CONSTANT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct TimeLimit {
    target_delay: Duration,
    /// The highest recent drain rate, which a brief slowdown or a stall does not lower.
    peak_drain_rate: f64,
    is_standing: bool,
    /// The latest batch or change of `is_standing`.
    updated_at: Timestamp,
    /// The admitted backlog after the latest batch, if that batch had events.
    previous_event_count: Option<u64>,
    /// Whether the backlog grew between the latest two batches, and both had events. A slower
    /// network fails this test: its batches are empty at first, and then its backlog is constant.
    is_growing: bool,
    /// How long a standing backlog has grown, less the time since then in which none has stood.
    standing_duration: Duration,
    /// The admitted backlog when that time reached `MEASUREMENT_DURATION`.
    burst_event_count: f64,
}

impl TimeLimit {
    pub fn new(target_delay: Duration) -> Self {
        Self { target_delay, ..Self::default() }
    }

    /// `drain_rate` includes a batch that came `elapsed` after the previous one.
    pub fn record_batch(
        &mut self,
        event_count: u64,
        (drain_rate, elapsed): (f64, Duration),
        backlog: Backlog,
        now: Timestamp,
    ) {
        let count = (event_count > 0).then_some(backlog.admitted_event_count);
        let previous_count = std::mem::replace(&mut self.previous_event_count, count);
        self.is_growing = previous_count.is_some() && count > previous_count;
        self.update_standing_duration(now);
        if elapsed < STALL_DURATION || !self.is_standing {
            self.peak_drain_rate *= (-elapsed.div_duration_f64(PEAK_TIME_CONSTANT)).exp();
        }
        self.peak_drain_rate = self.peak_drain_rate.max(drain_rate * compute_mean_share(elapsed));
    }

    pub fn record_backlog(&mut self, backlog: Backlog, now: Timestamp) {
        let event_count = backlog.admitted_event_count as f64;
        if self.compute_standing_duration(now) < MEASUREMENT_DURATION {
            self.burst_event_count = event_count;
        }
        let is_standing = event_count > self.count_events_in_delay(SHEDDING_DELAY, backlog);
        if is_standing != self.is_standing {
            self.update_standing_duration(now);
            self.is_standing = is_standing;
        }
    }

    fn update_standing_duration(&mut self, now: Timestamp) {
        (self.standing_duration, self.updated_at) = (self.compute_standing_duration(now), now);
    }

    /// Returns 0 at the start of the limit's range, 1 from its end, and `None` below it.
    pub fn compute_pressure(&self, backlog: Backlog, now: Timestamp) -> Option<f64> {
        if self.compute_standing_duration(now) < MEASUREMENT_DURATION {
            return None;
        }
        let limit = self.count_events_in_delay(LIMIT_DELAY, backlog);
        let start = limit.max(self.burst_event_count - INITIAL_PRESSURE * limit);
        let excess = backlog.admitted_event_count as f64 - start;
        (excess >= 0.0).then(|| (excess / limit).min(1.0))
    }

    fn compute_standing_duration(&self, now: Timestamp) -> Duration {
        let elapsed = now - self.updated_at;
        match (self.is_standing, self.is_growing) {
            (true, _) if elapsed >= STALL_DURATION => MAX_STANDING_DURATION,
            (true, true) => MAX_STANDING_DURATION.min(self.standing_duration + elapsed),
            (true, false) => self.standing_duration,
            (false, _) => self.standing_duration.saturating_sub(elapsed),
        }
    }

    /// Returns the backlog whose queue delay at the peak drain rate is `delay` times the target.
    fn count_events_in_delay(&self, delay: f64, backlog: Backlog) -> f64 {
        let seconds = delay * self.target_delay.as_secs_f64() + backlog.compute_transit_seconds();
        MIN_EVENT_COUNT.max(self.peak_drain_rate * seconds)
    }
}
