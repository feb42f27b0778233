//! Interrupt moderation for an event loop.
//!
//! A loop that wakes for each packet spends most of its time, and its senders', on wake-ups and on
//! batches of one. Sleeping outside the poller until the next read is due avoids both.

use qcx_protocol::Timestamp;
use std::time::Duration;

/// Reads that may follow each other without delay after an idle period.
const BURST_READ_COUNT: u32 = 4;

#[derive(Debug)]
pub struct ReadPacer {
    interval: Duration,
    next_read_at: Timestamp,
}

impl ReadPacer {
    pub fn new(interval: Duration) -> Self {
        Self { interval, next_read_at: Timestamp::ZERO }
    }

    pub fn next_read_at(&self) -> Timestamp {
        self.next_read_at
    }

    pub fn record_read(&mut self, read_at: Timestamp) {
        self.next_read_at =
            self.next_read_at.max(read_at - self.interval * (BURST_READ_COUNT - 1)) + self.interval;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_sustained_reads_are_delayed() {
        let (mut pacer, mut now) = (ReadPacer::new(Duration::from_nanos(10)), Timestamp(1000));
        let read_times = [(); 6].map(|()| {
            now = now.max(pacer.next_read_at());
            pacer.record_read(now);
            now.0
        });
        assert_eq!(read_times, [1000, 1000, 1000, 1000, 1010, 1020]);
    }
}
