//! Limits the request rate of one client.

use crate::error::{ApiResult, ErrorCode};
use parking_lot::Mutex;
use qcx_protocol::Timestamp;
use qcx_protocol::rate_limit::{RateLimit, TokenBucket};
use std::num::NonZeroU32;
use std::time::Instant;

/// Allows a burst of one second of requests.
#[derive(Debug)]
pub struct RateLimiter {
    requests_per_second: NonZeroU32,
    created_at: Instant,
    bucket: Mutex<TokenBucket>,
}

impl RateLimiter {
    pub fn new(requests_per_second: NonZeroU32) -> Self {
        Self { requests_per_second, created_at: Instant::now(), bucket: Mutex::default() }
    }

    pub fn admit_request(&self, now: Instant) -> ApiResult<()> {
        let limit = u64::from(self.requests_per_second.get());
        let rate_limit = RateLimit { per_second: limit, burst: limit };
        let now = Timestamp::ZERO + (now - self.created_at);
        if !self.bucket.lock().try_consume_tokens(1, rate_limit, now) {
            return Err(ErrorCode::Overloaded.with_message(format!(
                "the client exceeds max_requests_per_second = {limit}; nothing was sent"
            )));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn bucket_refills_at_the_rate_up_to_one_second_of_requests() {
        let (limiter, start) = (RateLimiter::new(NonZeroU32::new(100).unwrap()), Instant::now());
        let count_admitted = |elapsed_ms| {
            let now = start + Duration::from_millis(elapsed_ms);
            (0..1000).filter(|_| limiter.admit_request(now).is_ok()).count()
        };
        assert_eq!([0, 5, 250, 60_000].map(count_admitted), [100, 0, 25, 100]);
    }
}
