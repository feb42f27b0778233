//! Rate limits for the bulk transfers of the history and checkpoint stages.

use qcx_protocol::rate_limit::{RateLimit, TokenBucket};
use qcx_protocol::{OPERATOR_COUNT, OperatorId, Timestamp};
use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::time::Duration;

/// A requester may have this many requests queued. It repeats those that are dropped.
pub(crate) const MAX_QUEUED_REQUESTS: usize = 16;
/// Every operation counts as at least this many bytes, which also limits the rate of empty ones.
const MIN_CHARGED_BYTES: usize = 16 * 1024;
/// Unused rate accumulates for this long, so that late timers do not lower the throughput.
const BURST_DURATION: Duration = Duration::from_millis(2);

#[derive(Clone, Copy)]
pub(crate) struct RateLimiter {
    limit: RateLimit,
    bucket: TokenBucket,
}

impl RateLimiter {
    pub fn new(bytes_per_second: NonZeroU64) -> Self {
        let per_second = bytes_per_second.get();
        let burst = (per_second as f64 * BURST_DURATION.as_secs_f64()) as u64;
        Self { limit: RateLimit { per_second, burst }, bucket: TokenBucket::default() }
    }

    /// The earliest time for the next operation.
    pub fn ready_at(&self) -> Timestamp {
        self.bucket.compute_ready_time(self.limit)
    }

    pub fn charge_bytes(&mut self, byte_count: usize, now: Timestamp) {
        self.bucket.consume_tokens(byte_count.max(MIN_CHARGED_BYTES) as u64, self.limit, now);
    }
}

/// A bounded queue and a rate limit for each operator, so that none can delay another.
pub(crate) struct RequestQueues<T> {
    queues: [VecDeque<T>; OPERATOR_COUNT],
    limiters: [RateLimiter; OPERATOR_COUNT],
}

impl<T: PartialEq> RequestQueues<T> {
    pub fn new(bytes_per_second: NonZeroU64) -> Self {
        let limiters = [RateLimiter::new(bytes_per_second); OPERATOR_COUNT];
        Self { queues: Default::default(), limiters }
    }

    pub fn push_request(&mut self, requester: OperatorId, request: T) {
        let queue = &mut self.queues[requester.index()];
        if !queue.contains(&request) {
            if queue.len() == MAX_QUEUED_REQUESTS {
                queue.pop_front();
            }
            queue.push_back(request);
        }
    }

    /// Serves at most one request of each operator. `serve` returns the bytes that it read.
    pub fn serve_requests(
        &mut self,
        now: Timestamp,
        mut serve: impl FnMut(OperatorId, T) -> usize,
    ) {
        for requester in OperatorId::ALL {
            let limiter = &mut self.limiters[requester.index()];
            if limiter.ready_at() <= now
                && let Some(request) = self.queues[requester.index()].pop_front()
            {
                limiter.charge_bytes(serve(requester, request), now);
            }
        }
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        let operators = self.queues.iter().zip(&self.limiters);
        operators
            .filter(|(queue, _)| !queue.is_empty())
            .map(|(_, limiter)| limiter.ready_at())
            .min()
    }
}

pub(crate) const fn convert_mebibytes(count: u64) -> NonZeroU64 {
    NonZeroU64::new(count << 20).expect("count is positive")
}
