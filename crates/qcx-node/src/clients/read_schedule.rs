//! Decides when a busy frontend reads its clients; see journal/reads-around-the-seal.md.
//!
//! In a paced round, one read ends just before the seal, so that the segment has the newest requests.
//! Another starts just after it, because no replica proposes or votes until it holds every request of
//! its peers' segments. The other reads are at most one interval apart, which keeps the timestamps accurate.

use qcx_protocol::Timestamp;
use qcx_transport::ReadPacer;
use std::time::Duration;

/// Covers the kernel's timer slack and the wake-up.
const WAKE_UP_DELAY: Duration = Duration::from_micros(80);

pub(super) struct ReadSchedule {
    interval: Duration,
    /// Applies outside a round, and after a round's last read.
    pacer: ReadPacer,
    next_seal_at: Timestamp,
    next_read_at: Timestamp,
}

impl ReadSchedule {
    pub fn new(interval: Duration) -> Self {
        let (next_seal_at, next_read_at) = Default::default();
        Self { interval, pacer: ReadPacer::new(interval), next_seal_at, next_read_at }
    }

    pub fn next_read_at(&self) -> Timestamp {
        self.next_read_at
    }

    pub fn start_round(&mut self, next_seal_at: Timestamp) {
        (self.next_seal_at, self.next_read_at) = (next_seal_at, Timestamp::ZERO);
    }

    pub fn record_read(&mut self, started_at: Timestamp, ended_at: Timestamp) {
        self.pacer.record_read(started_at);
        let last_read_at = self.next_seal_at - WAKE_UP_DELAY - (ended_at - started_at) * 3 / 2;
        self.next_read_at = if last_read_at > ended_at && !self.interval.is_zero() {
            let remaining = last_read_at - started_at;
            started_at + remaining / remaining.as_nanos().div_ceil(self.interval.as_nanos()) as u32
        } else if started_at < self.next_seal_at {
            started_at + self.interval
        } else {
            self.pacer.next_read_at()
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the start times in µs of five reads of `duration_us` after a seal at 10 ms.
    fn list_read_times(interval_us: u64, round_us: u64, duration_us: u64) -> [u64; 5] {
        let mut schedule = ReadSchedule::new(Duration::from_micros(interval_us));
        let mut now = Timestamp(10_000_000);
        schedule.record_read(now, now);
        schedule.start_round(now + Duration::from_micros(round_us));
        [(); 5].map(|()| {
            let started_at = now.max(schedule.next_read_at());
            now = started_at + Duration::from_micros(duration_us);
            schedule.record_read(started_at, now);
            started_at.0 / 1000 - 10_000
        })
    }

    #[test]
    fn reads_follow_the_seal_at_most_one_interval_apart_and_one_ends_before_the_next_seal() {
        assert_eq!(list_read_times(500, 1830, 100), [0, 400, 800, 1200, 1600]);
        assert_eq!(list_read_times(500, 1730, 200), [0, 450, 900, 1350, 1850]);
    }

    #[test]
    fn interval_of_zero_delays_no_read() {
        assert_eq!(list_read_times(0, 1830, 100), [0, 100, 200, 300, 400]);
    }
}
