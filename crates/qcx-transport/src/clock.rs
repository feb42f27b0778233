//! The local clock.

use qcx_protocol::Timestamp;
use std::time::{Duration, Instant, UNIX_EPOCH};

/// Wall time at creation plus monotonic time. Copies agree, and never go backwards on any thread.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    start_time: Timestamp,
    start_instant: Instant,
}

impl Clock {
    pub fn start() -> Self {
        let start_time = Timestamp::ZERO + UNIX_EPOCH.elapsed().unwrap_or_default();
        Self { start_time, start_instant: Instant::now() }
    }

    pub fn now(&self) -> Timestamp {
        self.start_time + self.elapsed()
    }

    pub fn elapsed(&self) -> Duration {
        self.start_instant.elapsed()
    }
}
