//! Skips the scheduled checkpoints of a large state that would save only a short replay.
//!
//! Replicas may skip different ones. All take the first of each epoch and of each period of consensus
//! time, so a download still finds two signers of one height.

use crate::ordering::compute_replay_cost;
use qcx_protocol::header::Header;
use qcx_protocol::{Epoch, Timestamp};

const PERIOD_NANOSECONDS: u64 = 6_000_000_000;
/// A smaller state costs a few milliseconds to encode.
const MIN_SKIPPED_RECORD_COUNT: u64 = 500_000;
/// A restart must replay two such intervals and the time of a write within the 2 s liveness bound.
const MAX_SKIPPED_REPLAY_COST: u64 = 500_000;

#[derive(Default)]
pub struct CheckpointFilter {
    /// The epoch and the period of the last checkpoint.
    last_period: (Epoch, u64),
    /// Of the blocks since the last checkpoint.
    replay_cost: u64,
}

impl CheckpointFilter {
    pub fn new(checkpoint_header: Option<&Header>) -> Self {
        let period =
            checkpoint_header.map(|header| (header.epoch, header.time.0 / PERIOD_NANOSECONDS));
        Self { last_period: period.unwrap_or_default(), replay_cost: 0 }
    }

    pub fn record_block(&mut self, request_count: u64, event_count: u64) {
        self.replay_cost += compute_replay_cost(request_count, event_count);
    }

    /// Returns whether to take a scheduled checkpoint of a state with `record_count` orders and
    /// balances.
    pub fn accept_checkpoint(&mut self, epoch: Epoch, time: Timestamp, record_count: u64) -> bool {
        let period = (epoch, time.0 / PERIOD_NANOSECONDS);
        let is_accepted = period != self.last_period
            || record_count <= MIN_SKIPPED_RECORD_COUNT
            || self.replay_cost > MAX_SKIPPED_REPLAY_COST;
        if is_accepted {
            *self = Self { last_period: period, replay_cost: 0 };
        }
        is_accepted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_accepted_seconds(first_second: u64, event_count: u64, record_count: u64) -> Vec<u64> {
        let mut filter = CheckpointFilter::default();
        let seconds = (first_second..20).step_by(3).filter(|second| {
            filter.record_block(1, event_count);
            filter.accept_checkpoint(0, Timestamp(second * 1_000_000_000), record_count)
        });
        seconds.collect()
    }

    #[test]
    fn only_a_large_state_with_few_events_skips_and_replicas_agree_on_the_rest() {
        assert_eq!(list_accepted_seconds(7, 300_000, 2_500_000), [7, 13, 19]);
        assert_eq!(list_accepted_seconds(10, 300_000, 2_500_000), [10, 13, 19]);
        assert_eq!(list_accepted_seconds(10, 750_000, 2_500_000), [10, 13, 16, 19]);
        assert_eq!(list_accepted_seconds(10, 10, 1000), [10, 13, 16, 19]);
    }
}
