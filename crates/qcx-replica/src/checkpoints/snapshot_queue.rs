//! Selects the snapshot to write next, when snapshots arrive faster than they are written.
//!
//! A download needs two signers of one height. If each replica took the newest snapshot, replicas
//! whose writes start at different times would never have one in common. So they rank the snapshots
//! alike, by the longest power-of-two period of consensus time that each is the first in. A
//! postponed snapshot is at a height of its own, so it has the lowest rank. The newest snapshot is never
//! dropped, because it may be the last one before the group becomes idle.

use super::Snapshot;
use qcx_protocol::{Epoch, Timestamp};
use std::collections::VecDeque;

#[derive(Default)]
pub struct SnapshotQueue {
    /// With their ranks, which descend: the next to write, and the newest if that is another one.
    queued: VecDeque<(Box<Snapshot>, u32)>,
    latest_epoch: Epoch,
    latest_time: Timestamp,
}

impl SnapshotQueue {
    /// Returns the number of earlier snapshots that were dropped.
    pub fn push(&mut self, snapshot: Box<Snapshot>) -> usize {
        let (epoch, time) = (snapshot.ordering.epoch, snapshot.execution.header.time);
        let mut changed_bits = 0;
        if snapshot.ordering.schedule.is_at_checkpoint() {
            changed_bits =
                if epoch == self.latest_epoch { time.0 ^ self.latest_time.0 } else { u64::MAX };
            (self.latest_epoch, self.latest_time) = (epoch, time);
        }
        let rank = u64::BITS - changed_bits.leading_zeros();
        let is_first_retained = self.queued.front().is_some_and(|&(_, first)| first > rank);
        let dropped_count = self.queued.drain(usize::from(is_first_retained)..).count();
        self.queued.push_back((snapshot, rank));
        dropped_count
    }

    pub fn pop(&mut self) -> Option<Box<Snapshot>> {
        self.queued.pop_front().map(|(snapshot, _)| snapshot)
    }

    pub fn is_empty(&self) -> bool {
        self.queued.is_empty()
    }
}
