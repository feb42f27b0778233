//! Selects checkpoint heights from the genesis and the committed blocks only, so all replicas agree.
//!
//! Replay is many times faster than the load that a machine sustains, so spacing by consensus time
//! bounds a restart on any hardware. The minimum cost spares a quiet group the writes.

use crate::ordering::OrderingSnapshot;
use qcx_protocol::{Epoch, Timestamp};
use std::time::Duration;

/// In events. Also, a request costs one event more than those that it holds.
const BLOCK_REPLAY_COST: u64 = 50;
const MAX_SPACING: Duration = Duration::from_secs(3);
/// Shortens the spacing in proportion to a `checkpoint_interval` below the default.
const SPACING_MICROSECONDS_PER_EVENT: u64 = 30;
/// A Byzantine replica's segments alone make blocks commit without advancing the consensus time.
const MAX_SPACING_BLOCK_COUNT: u64 = 8000;

/// Of one block, in events.
pub(crate) fn compute_replay_cost(request_count: u64, event_count: u64) -> u64 {
    BLOCK_REPLAY_COST + request_count + event_count
}

#[derive(Default)]
pub(super) struct CheckpointSchedule {
    /// Of the blocks since the last checkpoint.
    replay_cost: u64,
    block_count: u64,
    last_time: Timestamp,
    last_epoch: Epoch,
}

impl CheckpointSchedule {
    pub fn new(snapshot: &OrderingSnapshot) -> Self {
        Self {
            last_time: snapshot.sequencer.horizon(),
            last_epoch: snapshot.epoch,
            ..Self::default()
        }
    }

    pub fn record_block(&mut self, request_count: u64, event_count: u64) {
        self.replay_cost += compute_replay_cost(request_count, event_count);
        self.block_count += 1;
    }

    /// Returns whether the last recorded block has a checkpoint. Each epoch begins with one, so that
    /// no replica needs the blocks of a retired committee.
    pub fn take_due_checkpoint(&mut self, interval: u64, time: Timestamp, epoch: Epoch) -> bool {
        let spacing =
            Duration::from_micros(interval.saturating_mul(SPACING_MICROSECONDS_PER_EVENT));
        let is_spaced = time >= self.last_time + spacing.min(MAX_SPACING)
            || self.block_count >= MAX_SPACING_BLOCK_COUNT;
        let is_due = epoch != self.last_epoch || (self.replay_cost >= interval && is_spaced);
        if is_due {
            *self = Self { last_time: time, last_epoch: epoch, ..Self::default() };
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use qcx_protocol::genesis::DEFAULT_CHECKPOINT_INTERVAL;

    /// Returns the milliseconds until the first checkpoint under a constant load.
    fn compute_period(block_period_ms: u64, request_count: u64, event_count: u64) -> Option<u64> {
        let mut schedule = CheckpointSchedule::default();
        (1..).map(|height| height * block_period_ms).find(|&milliseconds| {
            schedule.record_block(request_count, event_count);
            let time = Timestamp::ZERO + Duration::from_millis(milliseconds);
            schedule.take_due_checkpoint(DEFAULT_CHECKPOINT_INTERVAL, time, 0)
        })
    }

    #[test]
    fn light_loads_are_limited_by_cost_and_heavy_ones_by_time() {
        assert_eq!(compute_period(80, 150, 200), Some(20_000));
        assert_eq!(compute_period(5, 0, 0), Some(10_000));
        assert_eq!(compute_period(5, 300, 1250), Some(3_000));
    }

    #[test]
    fn blocks_that_do_not_advance_the_time_get_a_checkpoint() {
        let mut schedule = CheckpointSchedule::default();
        let due_height = (1..100_000).find(|_| {
            schedule.record_block(0, 0);
            schedule.take_due_checkpoint(DEFAULT_CHECKPOINT_INTERVAL, Timestamp::ZERO, 0)
        });
        assert_eq!(due_height, Some(8000));
    }
}
