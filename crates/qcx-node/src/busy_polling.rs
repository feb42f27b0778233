//! Decides when an ordering thread polls instead of sleeping; see journal/light-load-latency.md.
//!
//! An order under light load wakes each ordering thread about seven times, and each wake-up of an idle
//! CPU takes 40 µs or more. Under heavier load, the CPU time is worth more than that.

use qcx_protocol::Timestamp;
use std::time::Duration;

/// The thread polls for this long after it has received a request, which normally commits by then.
const POLLING_DURATION: Duration = Duration::from_millis(2);
const LOAD_WINDOW: Duration = Duration::from_millis(100);
/// This is 5,000 requests/s.
const MAX_REQUESTS_PER_WINDOW: usize = 500;
/// A longer poll was preempted, so other threads need the CPU.
const MAX_POLL_DURATION: Duration = Duration::from_micros(500);
/// Follows a preemption, or a window with too many requests.
const SUSPENSION_DURATION: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct BusyPolling {
    ends_at: Timestamp,
    suspended_until: Timestamp,
    window_end: Timestamp,
    window_request_count: usize,
}

impl BusyPolling {
    pub fn record_requests(&mut self, request_count: usize, now: Timestamp) {
        if now >= self.window_end {
            (self.window_end, self.window_request_count) = (now + LOAD_WINDOW, 0);
        }
        self.window_request_count += request_count;
        self.ends_at = now + POLLING_DURATION;
        if self.window_request_count > MAX_REQUESTS_PER_WINDOW {
            self.suspended_until = now + SUSPENSION_DURATION;
        }
    }

    pub fn record_poll(&mut self, started_at: Timestamp, now: Timestamp) {
        if now - started_at > MAX_POLL_DURATION {
            self.suspended_until = now + SUSPENSION_DURATION;
        }
    }

    pub fn is_active(&self, now: Timestamp) -> bool {
        (self.suspended_until..self.ends_at).contains(&now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn polling_follows_a_request_unless_the_load_is_heavy_or_the_thread_was_preempted() {
        let (mut polling, mut now) = (BusyPolling::default(), Timestamp(1));
        assert!(!polling.is_active(now));
        polling.record_requests(MAX_REQUESTS_PER_WINDOW, now);
        assert!(polling.is_active(now) && !polling.is_active(now + POLLING_DURATION));
        polling.record_requests(1, now);
        assert!(!polling.is_active(now));
        now = now + SUSPENSION_DURATION;
        polling.record_requests(1, now);
        polling.record_poll(now - MAX_POLL_DURATION, now);
        assert!(polling.is_active(now));
        polling.record_poll(now - 2 * MAX_POLL_DURATION, now);
        assert!(!polling.is_active(now));
    }
}
