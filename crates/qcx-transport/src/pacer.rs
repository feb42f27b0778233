//! Interrupt moderation for an event loop.
//!
//! A loop that wakes for each packet spends most of its time, and its senders', on wake-ups and on
//! batches of one. Sleeping outside the poller until the next read is due avoids both.

use qcx_protocol::Timestamp;
use qcx_protocol::rate_limit::{Pacer, RateLimit};
use std::time::Duration;

/// Reads that may follow each other without delay after an idle period.
const BURST_READ_COUNT: u64 = 4;

/// Its tokens are nanoseconds.
#[derive(Debug)]
pub struct ReadPacer(Pacer);

impl ReadPacer {
    pub fn new(interval: Duration) -> Self {
        let read_cost = interval.as_nanos() as u64;
        let burst = read_cost * (BURST_READ_COUNT - 1);
        Self(Pacer::new(RateLimit { per_second: 1_000_000_000, burst }, read_cost))
    }

    pub fn next_read_at(&self) -> Timestamp {
        self.0.ready_at()
    }

    pub fn record_read(&mut self, read_at: Timestamp) {
        self.0.charge_cost(0, read_at);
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
