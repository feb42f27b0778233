//! Rate estimation.

use qcx_protocol::Timestamp;
use std::time::Duration;

const TIME_CONSTANT_SECONDS: f64 = 0.5;

/// An exponentially weighted moving average of a rate per second.
#[derive(Clone, Copy, Default)]
pub struct RateEstimator {
    rate: f64,
    updated_at: Timestamp,
}

/// Returns the weight of a sample that is `age` old.
pub fn compute_decay(age: Duration) -> f64 {
    (-age.as_secs_f64() / TIME_CONSTANT_SECONDS).exp()
}

/// Returns the true rate of events that are recorded every `interval`, as a share of the estimate just
/// after each recording.
pub fn compute_mean_share(interval: Duration) -> f64 {
    let ratio = interval.as_secs_f64() / TIME_CONSTANT_SECONDS;
    if interval.is_zero() { 1.0 } else { -(-ratio).exp_m1() / ratio }
}

impl RateEstimator {
    pub fn get_rate(&self, now: Timestamp) -> f64 {
        if now == self.updated_at {
            self.rate
        } else {
            self.rate * compute_decay(now - self.updated_at)
        }
    }

    /// Returns the rate including these events.
    pub fn record_events(&mut self, event_count: u64, now: Timestamp) -> f64 {
        self.rate = self.get_rate(now) + event_count as f64 / TIME_CONSTANT_SECONDS;
        self.updated_at = now;
        self.rate
    }
}
