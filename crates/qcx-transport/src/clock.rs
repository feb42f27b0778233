//! The local clock.

use qcx_protocol::Timestamp;
use std::time::{Duration, Instant, UNIX_EPOCH};

/// Returns simultaneous readings of the wall clock and the monotonic clock. Of three attempts, the
/// shortest is unlikely to include a preemption.
fn read_clocks() -> (Timestamp, Instant) {
    let attempts = [(); 3].map(|()| {
        let instant = Instant::now();
        let wall_time = Timestamp::ZERO + UNIX_EPOCH.elapsed().unwrap_or_default();
        (instant.elapsed(), wall_time, instant)
    });
    let (_, wall_time, instant) = attempts.into_iter().fold(attempts[0], Ord::min);
    (wall_time, instant)
}

/// Wall time at creation plus monotonic time. Copies agree, and never go backwards on any thread.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    start_time: Timestamp,
    start_instant: Instant,
}

impl Clock {
    pub fn start() -> Self {
        let (start_time, start_instant) = read_clocks();
        Self { start_time, start_instant }
    }

    /// This clock's reading at the past `wall_time`.
    pub fn convert_wall_time(&self, wall_time: Timestamp) -> Timestamp {
        let (current_wall_time, instant) = read_clocks();
        self.start_time + (instant - self.start_instant) - (current_wall_time - wall_time)
    }

    pub fn now(&self) -> Timestamp {
        self.start_time + self.elapsed()
    }

    pub fn elapsed(&self) -> Duration {
        self.start_instant.elapsed()
    }
}
