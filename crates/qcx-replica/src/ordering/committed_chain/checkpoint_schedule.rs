//! Selects checkpoint heights from the genesis and the committed blocks only, so all replicas agree.
//!
//! Replay is many times faster than the load that a machine sustains, so spacing by consensus time
//! bounds a restart on any hardware. The minimum cost spares a quiet group the writes.
//!
//! Under heavy load, a checkpoint is *staggered*: while all four replicas are current, each takes its
//! own at a later height, in turn, so that a receipt never waits for one. A download needs two signers
//! of one height. So every replica keeps to the scheduled height while a peer is absent, and a
//! staggered checkpoint always has a successor, even in an idle group.

use qcx_protocol::{Epoch, OPERATOR_COUNT, OperatorId, Timestamp};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// In events. Also, a request costs one event more than those that it holds.
const BLOCK_REPLAY_COST: u64 = 50;
const MAX_SPACING: Duration = Duration::from_secs(3);
/// Shortens the spacing in proportion to a `checkpoint_interval` below the default.
const SPACING_MICROSECONDS_PER_EVENT: u64 = 30;
/// A Byzantine replica's segments alone make blocks commit without advancing the consensus time.
const MAX_SPACING_BLOCK_COUNT: u64 = 8000;
/// An interval with this multiple of `checkpoint_interval` as its replay cost is heavy. A restart must
/// replay two such intervals, and the blocks during one write, within the 2 s liveness bound.
const HEAVY_COST_FACTOR: u64 = 5;
/// Turns need distinct heights. Also, the few blocks that an idle group commits for a successor must
/// not make that one staggered, whatever `checkpoint_interval` is.
const MIN_STAGGERED_BLOCK_COUNT: u64 = 8;

/// Replicated state: it is a function of the committed blocks.
///
/// The intervals end at the heights at which release 0.3.0 scheduled checkpoints. Replicas that start
/// from different checkpoints of that release would otherwise never agree again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointSchedule {
    /// Of the blocks in the current interval.
    replay_cost: u64,
    block_count: u64,
    start_time: Timestamp,
    epoch: Epoch,
    /// Whether the last scheduled checkpoint is staggered.
    is_staggered: bool,
    /// Whether the last block has no scheduled checkpoint.
    is_between_checkpoints: bool,
}

fn compute_spacing(interval: u64) -> Duration {
    Duration::from_micros(interval.saturating_mul(SPACING_MICROSECONDS_PER_EVENT)).min(MAX_SPACING)
}

impl CheckpointSchedule {
    /// Returns the state at the end of an interval, after a checkpoint that is not staggered.
    pub fn new(start_time: Timestamp, epoch: Epoch) -> Self {
        Self { start_time, epoch, ..Self::default() }
    }

    pub fn is_at_checkpoint(&self) -> bool {
        !self.is_between_checkpoints
    }

    /// Each epoch begins with a checkpoint, so that no replica needs the blocks of a retired committee.
    fn record_block(&mut self, interval: u64, block: BlockSummary) {
        let BlockSummary { time, epoch, request_count, event_count } = block;
        self.replay_cost += BLOCK_REPLAY_COST + request_count + event_count;
        self.block_count += 1;
        let (spacing, elapsed) = (compute_spacing(interval), time - self.start_time);
        let is_spaced = elapsed >= spacing;
        let is_successor = is_spaced && std::mem::take(&mut self.is_staggered);
        self.is_between_checkpoints = !is_successor;
        if epoch != self.epoch {
            *self = Self::new(time, epoch);
        } else if self.replay_cost >= interval
            && (is_spaced || self.block_count >= MAX_SPACING_BLOCK_COUNT)
        {
            let heavy_cost = interval.saturating_mul(HEAVY_COST_FACTOR);
            let get_period = |time: Timestamp| time.0.checked_div(2 * spacing.as_nanos() as u64);
            // A light interval that ends in the period of its start saves only a short replay.
            let is_skipped = is_spaced
                && !is_successor
                && self.replay_cost < heavy_cost / 2
                && get_period(time) == get_period(self.start_time);
            *self = Self {
                is_staggered: is_spaced
                    && self.replay_cost >= heavy_cost
                    && self.block_count >= MIN_STAGGERED_BLOCK_COUNT,
                is_between_checkpoints: is_skipped,
                ..Self::new(time, epoch)
            };
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct BlockSummary {
    pub time: Timestamp,
    pub epoch: Epoch,
    pub request_count: u64,
    pub event_count: u64,
}

/// Selects the heights of this replica's checkpoints.
#[derive(Default)]
pub(crate) struct CheckpointPlanner {
    pub schedule: CheckpointSchedule,
    /// The consensus time of this replica's turn, if it has postponed the last scheduled checkpoint.
    postponed_until: Option<Timestamp>,
    /// The consensus time at which the successor of a staggered checkpoint is due.
    deadline: Option<Timestamp>,
}

impl CheckpointPlanner {
    pub fn new(schedule: CheckpointSchedule, interval: u64) -> Self {
        let deadline =
            schedule.is_staggered.then(|| schedule.start_time + compute_spacing(interval));
        Self { schedule, postponed_until: None, deadline }
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.deadline
    }

    /// Returns whether to take a checkpoint after `block`. `turn` is this replica's operator, unless a
    /// peer may need a checkpoint.
    pub fn record_block(
        &mut self,
        interval: u64,
        block: BlockSummary,
        turn: Option<OperatorId>,
    ) -> bool {
        self.schedule.record_block(interval, block);
        if self.schedule.is_at_checkpoint() {
            *self = Self::new(self.schedule, interval);
            let index = turn.filter(|_| self.schedule.is_staggered).map_or(0, OperatorId::index);
            let delay = compute_spacing(interval) * index as u32 / OPERATOR_COUNT as u32;
            self.postponed_until = Some(block.time + delay);
        }
        self.postponed_until.take_if(|time| *time <= block.time).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use qcx_protocol::genesis::DEFAULT_CHECKPOINT_INTERVAL;
    use std::ops::Range;

    /// Records a block every 5 ms of `milliseconds`, and returns the times of the checkpoints.
    fn list_checkpoint_times(
        planner: &mut CheckpointPlanner,
        milliseconds: Range<u64>,
        event_count: u64,
        turn: Option<OperatorId>,
    ) -> Vec<u64> {
        let times = milliseconds.step_by(5).filter(|&time| {
            let time = Timestamp::ZERO + Duration::from_millis(time);
            let block = BlockSummary { time, epoch: 0, request_count: 0, event_count };
            planner.record_block(DEFAULT_CHECKPOINT_INTERVAL, block, turn)
        });
        times.collect()
    }

    #[test]
    fn light_loads_are_limited_by_cost_and_heavy_ones_by_time() {
        for (event_count, expected) in
            [(0, &[10_000][..]), (200, &[6000, 12_000]), (450, &[3000, 6000, 9000, 12_000])]
        {
            let (planner, turn) = (&mut CheckpointPlanner::default(), Some(OperatorId::ALL[3]));
            assert_eq!(list_checkpoint_times(planner, 5..15_000, event_count, turn), expected);
        }
    }

    /// Release 0.3.0 stored no `is_staggered`, and had no successor of a staggered checkpoint.
    #[test]
    fn replicas_that_start_from_different_released_checkpoints_agree_again() {
        let mut earlier = CheckpointPlanner::default();
        list_checkpoint_times(&mut earlier, 5..3005, 1500, None);
        let schedule = CheckpointSchedule::new(Timestamp(3_000_000_000), 0);
        let mut later = CheckpointPlanner::new(schedule, DEFAULT_CHECKPOINT_INTERVAL);
        assert_eq!(list_checkpoint_times(&mut earlier, 3005..14_000, 0, None), [6000, 13_000]);
        assert_eq!(list_checkpoint_times(&mut later, 3005..14_000, 0, None), [13_000]);
        assert_eq!(earlier.schedule, later.schedule);
    }

    #[test]
    fn replicas_take_turns_under_heavy_load_and_end_at_one_height() {
        for (operator, delay) in OperatorId::ALL.into_iter().zip([0, 750, 1500, 2250]) {
            let (planner, turn) = (&mut CheckpointPlanner::default(), Some(operator));
            let times = list_checkpoint_times(planner, 5..9000, 1500, turn);
            assert_eq!(times, [3000 + delay, 6000 + delay]);
            assert_eq!(list_checkpoint_times(planner, 9000..9005, 1500, None), [9000]);
            assert_eq!(planner.get_deadline(), Some(Timestamp(12_000_000_000)));
            assert_eq!(list_checkpoint_times(planner, 12_000..18_000, 0, turn), [12_000]);
            assert_eq!(planner.get_deadline(), None);
        }
    }

    #[test]
    fn blocks_that_do_not_advance_the_time_get_a_checkpoint() {
        let mut planner = CheckpointPlanner::default();
        let block =
            BlockSummary { time: Timestamp::ZERO, epoch: 0, request_count: 0, event_count: 1000 };
        let turn = Some(OperatorId::ALL[3]);
        let due_height =
            (1..100_000).find(|_| planner.record_block(DEFAULT_CHECKPOINT_INTERVAL, block, turn));
        assert_eq!(due_height, Some(8000));
    }
}
