//! Gives chained events with similar deadlines one time at which their requests expire.
//!
//! A request expires with its oldest event, and its successors wait for it. If a backlog timed out
//! one event at a time, its first request would always expire in transit. With shared deadlines,
//! a whole interval of the backlog ends at once, and the next one has that long to execute.

use qcx_protocol::Timestamp;
use std::collections::BTreeSet;
use std::time::Duration;

/// A request commits within this time on a stable network.
const MAX_INTERVAL: Duration = Duration::from_secs(2);
/// The least time that a backlog's first event should have left, unless no event has that much.
pub(super) const MIN_BACKLOG_LIFETIME: Duration = Duration::from_secs(1);
const MIN_INTERVALS_PER_TIMEOUT: u32 = 3;

#[derive(Default)]
pub(super) struct SharedDeadlines(BTreeSet<Timestamp>);

impl SharedDeadlines {
    /// Returns `deadline`, or that of another event if it is less than one interval earlier.
    pub fn round_deadline(&mut self, now: Timestamp, deadline: Timestamp) -> Timestamp {
        while self.0.first().is_some_and(|&first| first <= now) {
            self.0.pop_first();
        }
        let interval = MAX_INTERVAL.min((deadline - now) / MIN_INTERVALS_PER_TIMEOUT);
        match self.0.range(..=deadline).next_back() {
            Some(&shared) if deadline - shared < interval => shared,
            _ => {
                self.0.insert(deadline);
                deadline
            }
        }
    }
}
