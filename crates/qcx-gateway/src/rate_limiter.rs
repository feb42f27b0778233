//! Limits the request rate of one client.

use crate::error::{ApiResult, ErrorCode};
use parking_lot::Mutex;
use std::num::NonZeroU32;
use std::time::{Duration, Instant};

const BURST_DURATION: Duration = Duration::from_secs(1);

/// A token bucket that holds the requests of `BURST_DURATION`.
#[derive(Debug)]
pub struct RateLimiter {
    requests_per_second: NonZeroU32,
    full_at: Mutex<Instant>,
}

impl RateLimiter {
    pub fn new(requests_per_second: NonZeroU32) -> Self {
        Self { requests_per_second, full_at: Mutex::new(Instant::now()) }
    }

    pub fn admit_request(&self, now: Instant) -> ApiResult<()> {
        let (mut full_at, limit) = (self.full_at.lock(), self.requests_per_second.get());
        let next_full_at = now.max(*full_at) + Duration::from_secs(1) / limit;
        if next_full_at > now + BURST_DURATION {
            return Err(ErrorCode::Overloaded.with_message(format!(
                "the client exceeds max_requests_per_second = {limit}; nothing was sent"
            )));
        }
        *full_at = next_full_at;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
