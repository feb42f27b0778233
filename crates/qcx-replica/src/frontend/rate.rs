//! Rate limiting and rate estimation.

use super::RateLimit;
use qcx_protocol::Timestamp;
use std::time::Duration;

const TIME_CONSTANT_SECONDS: f64 = 0.5;

/// A token bucket, stored as its consumed tokens so that the default value is a full bucket.
#[derive(Clone, Copy, Default)]
pub struct TokenBucket {
    consumed_tokens: f64,
    updated_at: Timestamp,
}

impl TokenBucket {
    /// Refills the bucket up to `now`, and returns whether it holds `token_count` tokens.
    pub fn has_tokens(&mut self, token_count: u64, limit: RateLimit, now: Timestamp) -> bool {
        let refill = (now - self.updated_at).as_secs_f64() * limit.per_second as f64;
        self.consumed_tokens = (self.consumed_tokens - refill).max(0.0);
        self.updated_at = now;
        self.consumed_tokens + token_count as f64 <= limit.burst as f64
    }

    pub fn refund_tokens(&mut self, token_count: u64) {
        self.consumed_tokens -= token_count as f64;
    }

    pub fn consume_tokens(&mut self, token_count: u64) {
        self.consumed_tokens += token_count as f64;
    }
}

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

impl RateEstimator {
    pub fn get_rate(&self, now: Timestamp) -> f64 {
        self.rate * compute_decay(now - self.updated_at)
    }

    /// Returns the rate including these events.
    pub fn record_events(&mut self, event_count: u64, now: Timestamp) -> f64 {
        self.rate = self.get_rate(now) + event_count as f64 / TIME_CONSTANT_SECONDS;
        self.updated_at = now;
        self.rate
    }
}
