//! A shedding threshold that follows the time that a group needs to drain its backlog.
//!
//! The drain rate equals the capacity only under a standing queue. So the threshold applies once
//! batches are late, and a burst after an idle period or during a stall is not refused.
//! Time spent in a stall does not make a batch late, because it says nothing about the capacity.

use super::rate::{RateEstimator, compute_decay};
use qcx_protocol::Timestamp;
use std::time::Duration;

/// The queue delay, as a fraction of the target, at which one sender may use the whole drain rate.
/// A lower value keeps refusing a load just below capacity after an overload.
const SHEDDING_DELAY: f64 = 0.55;
/// The further delay that divides the threshold by 10.
const DELAY_PER_DECADE: f64 = 0.17;
/// The threshold is at most this far below the drain rate when an overload starts.
const INITIAL_FLOOR_DECADES: f64 = 2.7;
/// The floor falls this fast while the delay exceeds `FLOOR_DELAY`, and rises as fast otherwise.
const FLOOR_DECADES_PER_SECOND: f64 = 0.7;
const FLOOR_DELAY: f64 = 1.15;
const MAX_FLOOR_DECADES: f64 = 4.0;
/// The threshold exceeds its recent mean by at most this. Otherwise heavy senders would empty their
/// queues whenever a block leaves the backlog.
const MAX_RISE_DECADES: f64 = 0.5;
/// An overload starts when the relative delay has exceeded this for `ENTRY_DURATION`.
const OVERLOAD_DELAY: f64 = 0.8;
const ENTRY_DURATION: Duration = Duration::from_millis(100);
/// An overload ends after this time without a queue, which is the SDK's longest backoff.
const EXIT_DURATION: Duration = Duration::from_secs(1);
/// A longer interval between two batches is a stall or an idle period.
const STALL_DURATION: Duration = Duration::from_millis(400);
/// A smaller backlog is never shed.
const MIN_BACKLOG_EVENTS: u64 = 2_000;
const MAX_BASE_DELAY: Duration = Duration::from_secs(1);
/// The base delay follows a slower network by 1 s in this many.
const BASE_DELAY_GROWTH_DIVISOR: u32 = 50;

#[derive(Clone, Copy, Default)]
enum LoadState {
    #[default]
    Normal,
    Excessive {
        since: Timestamp,
    },
    Overloaded {
        last_queued_at: Timestamp,
    },
}

#[derive(Default)]
pub struct DelayLimit {
    target_delay: Duration,
    drain_rate: RateEstimator,
    /// Microseconds per second in which events were in progress.
    busy_rate: RateEstimator,
    /// The least age of recent batches, which is the commit latency without a queue.
    base_delay: Duration,
    last_batch_at: Timestamp,
    /// The time of the first batch after the latest stall or idle period.
    resumed_at: Timestamp,
    /// How far the floor is below its initial value. It shields light senders from brief slowdowns.
    floor_decades: f64,
    /// The moving average of `compute_decades`.
    mean_decades: f64,
    state: LoadState,
}

/// An executed batch, as load shedding sees it.
#[derive(Clone, Copy)]
pub struct DrainSample {
    pub event_count: u64,
    pub backlog: u64,
    /// The log clock minus the batch's consensus time.
    pub age: Duration,
}

impl DelayLimit {
    pub fn new(target_delay: Duration) -> Self {
        Self { target_delay, ..Self::default() }
    }

    pub fn record_batch(&mut self, sample: DrainSample, now: Timestamp) {
        let elapsed = now - std::mem::replace(&mut self.last_batch_at, now);
        let is_overloaded = matches!(self.state, LoadState::Overloaded { .. });
        if !is_overloaded {
            self.base_delay += elapsed / BASE_DELAY_GROWTH_DIVISOR;
        }
        self.base_delay = self.base_delay.min(sample.age).min(MAX_BASE_DELAY);
        if elapsed >= STALL_DURATION && !is_overloaded {
            self.resumed_at = now;
        }
        let age = sample.age.min(now - self.resumed_at + self.base_delay);
        self.drain_rate.record_events(sample.event_count, now);
        let busy_time = if sample.event_count == 0 { Duration::ZERO } else { elapsed.min(age) };
        self.busy_rate.record_events(busy_time.min(self.target_delay).as_micros() as u64 + 1, now);
        let delay = self.compute_relative_delay(sample.backlog);
        let step = elapsed.min(self.target_delay).as_secs_f64() * FLOOR_DECADES_PER_SECOND;
        let step = if is_overloaded && delay > FLOOR_DELAY { step } else { -step };
        self.floor_decades = (self.floor_decades + step).clamp(0.0, MAX_FLOOR_DECADES);
        let decades = self.compute_decades(delay);
        self.mean_decades = decades + (self.mean_decades - decades) * compute_decay(elapsed);
        // On a slow network, the latency under ordinary load is up to twice the base delay.
        let margin = self.base_delay.div_duration_f64(self.target_delay);
        let is_excessive = delay > OVERLOAD_DELAY + margin
            && age > self.base_delay + self.target_delay.mul_f64(SHEDDING_DELAY);
        self.state = match self.state {
            LoadState::Overloaded { .. } if delay > SHEDDING_DELAY => {
                LoadState::Overloaded { last_queued_at: now }
            }
            LoadState::Overloaded { last_queued_at } if now >= last_queued_at + EXIT_DURATION => {
                LoadState::Normal
            }
            LoadState::Normal if is_excessive => LoadState::Excessive { since: now },
            LoadState::Excessive { .. } if !is_excessive => LoadState::Normal,
            LoadState::Excessive { since } if now >= since + ENTRY_DURATION => {
                LoadState::Overloaded { last_queued_at: now }
            }
            state => state,
        };
    }

    /// Excludes idle time and the current stall, which say nothing about capacity.
    fn get_drain_rate(&self) -> f64 {
        1e6 * self.drain_rate.get_rate(self.last_batch_at)
            / self.busy_rate.get_rate(self.last_batch_at)
    }

    /// Returns the expected queue delay as a fraction of the target.
    fn compute_relative_delay(&self, backlog: u64) -> f64 {
        if backlog < MIN_BACKLOG_EVENTS {
            return 0.0;
        }
        let seconds = backlog as f64 / self.get_drain_rate() - self.base_delay.as_secs_f64();
        seconds / self.target_delay.as_secs_f64()
    }

    /// Returns how far the threshold is below the drain rate, in powers of ten.
    fn compute_decades(&self, delay: f64) -> f64 {
        ((delay - SHEDDING_DELAY) / DELAY_PER_DECADE)
            .clamp(0.0, INITIAL_FLOOR_DECADES + self.floor_decades)
    }

    /// Returns the largest admitted score of an order. Its shards execute `shard_lead` ahead of the
    /// slowest one, so they do not cause that part of the delay.
    pub fn compute_threshold(&self, backlog: u64, shard_lead: Duration, now: Timestamp) -> f64 {
        let is_active = match self.state {
            LoadState::Normal => false,
            LoadState::Excessive { since } => now >= since + ENTRY_DURATION,
            LoadState::Overloaded { .. } => true,
        };
        if !is_active || now >= self.last_batch_at + EXIT_DURATION {
            return f64::INFINITY;
        }
        let decades = self.compute_decades(self.compute_relative_delay(backlog));
        let decades = decades.max(self.mean_decades - MAX_RISE_DECADES)
            - shard_lead.div_duration_f64(self.target_delay) / DELAY_PER_DECADE;
        if decades > 0.0 { self.get_drain_rate() * 0.1f64.powf(decades) } else { f64::INFINITY }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK_SECONDS: f64 = 0.02;

    /// A queue of fixed capacity whose senders each get the smaller of their rate and the threshold.
    struct QueueModel {
        limit: DelayLimit,
        capacity: f64,
        backlog: f64,
        now: Timestamp,
    }

    impl QueueModel {
        fn new(capacity: f64) -> Self {
            let limit = DelayLimit::new(Duration::from_millis(350));
            Self { limit, capacity, backlog: 0.0, now: Timestamp::ZERO }
        }

        /// `senders` has a count and a rate per class. Returns the lowest threshold.
        fn run_senders(&mut self, senders: &[(f64, f64)], block_count: u32) -> f64 {
            let thresholds = (0..block_count).map(|_| {
                self.now = self.now + Duration::from_secs_f64(BLOCK_SECONDS);
                let threshold =
                    self.limit.compute_threshold(self.backlog as u64, Duration::ZERO, self.now);
                for (count, rate) in senders {
                    self.backlog += count * rate.min(threshold) * BLOCK_SECONDS;
                }
                let event_count = self.backlog.min(self.capacity * BLOCK_SECONDS) as u64;
                self.backlog -= event_count as f64;
                let age = Duration::from_secs_f64(BLOCK_SECONDS + self.backlog / self.capacity);
                let sample = DrainSample { event_count, backlog: self.backlog as u64, age };
                self.limit.record_batch(sample, self.now);
                threshold
            });
            thresholds.fold(f64::INFINITY, f64::min)
        }
    }

    #[test]
    fn queue_delay_settles_near_the_target_at_any_capacity_and_sender_count() {
        for (capacity, sender_count) in [(20e3, 1.0), (20e3, 50.0), (200e3, 50.0), (200e3, 3000.0)]
        {
            let mut model = QueueModel::new(capacity);
            model.run_senders(&[(sender_count, 2.0 * capacity / sender_count)], 1000);
            let seconds = model.backlog / capacity;
            assert!((0.1..0.5).contains(&seconds), "{seconds} s with {sender_count} senders");
            model.run_senders(&[(1.0, capacity / 2.0)], 200);
            assert!(matches!(model.limit.state, LoadState::Normal));
        }
    }

    #[test]
    fn burst_after_an_idle_period_is_not_shed() {
        let mut model = QueueModel::new(400e3);
        model.run_senders(&[], 500);
        assert_eq!(model.run_senders(&[(1.0, 2e6)], 2), f64::INFINITY);
        assert_eq!(model.run_senders(&[(1.0, 250e3)], 100), f64::INFINITY);
    }

    /// The first blocks after a stall hold few events, because replicas still fetch the others.
    #[test]
    fn backlog_of_a_stall_is_shed_only_if_it_does_not_drain() {
        for (stall_seconds, capacity) in [(1, 1e5), (4, 1e5), (60, 1e5), (4, 2e3)] {
            let (mut model, senders) = (QueueModel::new(1e5), [(50.0, 50.0)]);
            model.run_senders(&senders, 100);
            model.now = model.now + Duration::from_secs(stall_seconds);
            (model.backlog, model.capacity) = (10e3, 2.5e3);
            let first_threshold = model.run_senders(&senders, 8);
            model.capacity = capacity;
            let threshold = first_threshold.min(model.run_senders(&senders, 100));
            assert_eq!(threshold.is_finite(), capacity < 2.5e3, "{stall_seconds} s: {threshold}");
        }
    }

    #[test]
    fn brief_slowdown_does_not_shed_light_senders() {
        let (mut model, senders) = (QueueModel::new(200e3), [(10.0, 30e3), (10e3, 10.0)]);
        model.run_senders(&senders, 250);
        model.capacity /= 4.0;
        assert!(model.run_senders(&senders, 40) > 10.0);
    }
}
