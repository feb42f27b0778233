//! The local clock.

use qcx_protocol::Timestamp;
use rustix::time::{ClockId, clock_gettime};
use std::time::{Duration, UNIX_EPOCH};

/// Unlike `Instant`, this clock keeps counting while the machine is suspended.
fn read_boot_time() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("the time since boot is not negative")
}

fn read_wall_time() -> Timestamp {
    Timestamp::ZERO + UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Returns simultaneous readings of the wall clock and the boot clock. Of three attempts, the
/// shortest is unlikely to include a preemption.
fn read_clocks() -> (Timestamp, Duration) {
    let attempts = [(); 3].map(|()| {
        let (boot_time, wall_time) = (read_boot_time(), read_wall_time());
        (read_boot_time() - boot_time, wall_time, boot_time)
    });
    let (_, wall_time, boot_time) = attempts.into_iter().fold(attempts[0], Ord::min);
    (wall_time, boot_time)
}

/// Wall time at creation plus the time since then, including any suspend. A step of the wall clock
/// does not move it. Copies agree, and never go backwards on any thread.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    start_time: Timestamp,
    start_boot_time: Duration,
}

impl Clock {
    pub fn start() -> Self {
        let (start_time, start_boot_time) = read_clocks();
        Self { start_time, start_boot_time }
    }

    /// This clock's reading at the past `wall_time`.
    pub fn convert_wall_time(&self, wall_time: Timestamp) -> Timestamp {
        let (current_wall_time, boot_time) = read_clocks();
        self.start_time + (boot_time - self.start_boot_time) - (current_wall_time - wall_time)
    }

    /// Reads the wall clock, and then this one. Their difference is the sum of the wall clock's
    /// steps, less any preemption between the two readings.
    pub fn read_with_wall_time(&self) -> (Timestamp, Timestamp) {
        (read_wall_time(), self.now())
    }

    pub fn now(&self) -> Timestamp {
        self.start_time + self.elapsed()
    }

    pub fn elapsed(&self) -> Duration {
        read_boot_time() - self.start_boot_time
    }
}
