//! The token bucket behind the project's limits per second.

use crate::Timestamp;
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RateLimit {
    pub per_second: u64,
    pub burst: u64,
}

/// It stores its consumed tokens, so that the default value is a full bucket. The caller passes
/// the `RateLimit`, which many buckets share.
#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket {
    consumed_tokens: f64,
    updated_at: Timestamp,
}

impl TokenBucket {
    pub fn count_consumed_tokens(&self, limit: RateLimit, now: Timestamp) -> f64 {
        let refill = (now - self.updated_at).as_secs_f64() * limit.per_second as f64;
        (self.consumed_tokens - refill).max(0.0)
    }

    pub fn has_tokens(&self, token_count: u64, limit: RateLimit, now: Timestamp) -> bool {
        self.count_consumed_tokens(limit, now) + token_count as f64 <= limit.burst as f64
    }

    /// May leave the bucket in deficit, for a cost that is known only after the operation.
    pub fn consume_tokens(&mut self, token_count: u64, limit: RateLimit, now: Timestamp) {
        self.consumed_tokens = self.count_consumed_tokens(limit, now) + token_count as f64;
        self.updated_at = self.updated_at.max(now);
    }

    /// Returns `false`, and consumes nothing, if the bucket holds fewer than `token_count` tokens.
    pub fn try_consume_tokens(
        &mut self,
        token_count: u64,
        limit: RateLimit,
        now: Timestamp,
    ) -> bool {
        let has_tokens = self.has_tokens(token_count, limit, now);
        if has_tokens {
            self.consume_tokens(token_count, limit, now);
        }
        has_tokens
    }

    pub fn refund_tokens(&mut self, token_count: u64) {
        self.consumed_tokens -= token_count as f64;
    }

    /// Returns the time from which the bucket has no deficit.
    pub fn compute_ready_time(&self, limit: RateLimit) -> Timestamp {
        let deficit = (self.consumed_tokens - limit.burst as f64).max(0.0);
        self.updated_at + Duration::from_nanos((deficit * 1e9 / limit.per_second as f64) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bucket_is_ready_once_the_deficit_is_refilled() {
        let (limit, start) = (RateLimit { per_second: 100, burst: 50 }, Timestamp(7));
        let mut bucket = TokenBucket::default();
        assert!(!bucket.try_consume_tokens(51, limit, start));
        bucket.consume_tokens(250, limit, start);
        let ready_time = start + Duration::from_secs(2);
        assert_eq!(bucket.compute_ready_time(limit), ready_time);
        assert_eq!([0, 1].map(|count| bucket.has_tokens(count, limit, ready_time)), [true, false]);
    }
}
