//! The time that a chaos run gives the nodes to recover. Times are in seconds.

use anyhow::{Result, ensure};
use std::net::SocketAddr;

const RECOVERY_TIMEOUT: f64 = 60.0;
const MIN_BACKFILLED_BATCHES_PER_SECOND: f64 = 1000.0;

/// A wait may exceed the timeout only for a backfill at the minimum rate, of at most one history.
#[derive(Clone, Copy)]
pub(super) struct RecoveryDeadline {
    started_at: f64,
    progressed_at: f64,
    history_batch_count: u64,
    backfilled_batch_count: u64,
    /// The awaited node's status address and counter.
    last_sample: Option<(SocketAddr, u64)>,
}

impl RecoveryDeadline {
    pub(super) fn new(history_batch_count: u64, now: f64) -> Self {
        Self {
            started_at: now,
            progressed_at: now,
            history_batch_count,
            backfilled_batch_count: 0,
            last_sample: None,
        }
    }

    /// `batch_count` is the number of batches that `node` has backfilled since it started.
    pub(super) fn record_count(&mut self, node: SocketAddr, batch_count: u64, now: f64) {
        if let Some((last_node, last_count)) = self.last_sample.replace((node, batch_count))
            && last_node == node
            && batch_count > last_count
        {
            self.backfilled_batch_count += batch_count - last_count;
            self.progressed_at = now;
        }
    }

    pub(super) fn check_time(&self, now: f64) -> Result<()> {
        ensure!(
            now - self.progressed_at <= RECOVERY_TIMEOUT,
            "nothing was backfilled for {RECOVERY_TIMEOUT} s"
        );
        let batch_count = self.backfilled_batch_count.min(self.history_batch_count);
        let timeout = RECOVERY_TIMEOUT.max(batch_count as f64 / MIN_BACKFILLED_BATCHES_PER_SECOND);
        ensure!(
            now - self.started_at <= timeout,
            "a recovery that backfilled {} of {} batches exceeded {timeout:.0} s",
            self.backfilled_batch_count,
            self.history_batch_count
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the first second at which a recovery of 300,000 batches has timed out.
    fn find_timeout(get_sample: impl Fn(u64) -> (u16, u64)) -> Option<u64> {
        let mut deadline = RecoveryDeadline::new(300_000, 0.0);
        (0..1000).find(|&second| {
            let (port, batch_count) = get_sample(second);
            deadline.record_count(([127, 0, 0, 1], port).into(), batch_count, second as f64);
            deadline.check_time(second as f64).is_err()
        })
    }

    #[test]
    fn earlier_backfills_and_other_nodes_extend_nothing() {
        assert_eq!(find_timeout(|_| (1, 300_000)), Some(61));
        assert_eq!(find_timeout(|second| (second as u16 % 2, second % 2 * 300_000)), Some(61));
    }

    #[test]
    fn slow_backfill_times_out() {
        assert_eq!(find_timeout(|second| (1, second * 900)), Some(61));
    }

    #[test]
    fn stalled_backfill_times_out() {
        assert_eq!(find_timeout(|second| (1, second.min(20) * 10_000)), Some(81));
    }

    #[test]
    fn repeated_backfill_times_out_after_one_history() {
        assert_eq!(find_timeout(|second| (1, second * 3000)), Some(301));
    }
}
