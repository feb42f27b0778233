//! Selects the snapshot to write next, when snapshots arrive faster than they are written.
//!
//! A download needs two signers of one height. If each replica took the newest snapshot, replicas
//! whose writes start at different times would never have one in common. So they rank the snapshots
//! alike, by the longest power-of-two period of consensus time that each is the first in. A
//! postponed snapshot is at a height of its own, so it has the lowest rank.

use super::Snapshot;
use qcx_protocol::{Epoch, Timestamp};

#[derive(Default)]
pub struct SnapshotQueue {
    /// With its rank.
    queued: Option<(Box<Snapshot>, u32)>,
    latest_epoch: Epoch,
    latest_time: Timestamp,
}

impl SnapshotQueue {
    /// Returns whether `snapshot` or the queued one was dropped.
    pub fn push(&mut self, snapshot: Box<Snapshot>) -> bool {
        let (epoch, time) = (snapshot.ordering.epoch, snapshot.execution.header.time);
        let mut changed_bits = 0;
        if snapshot.ordering.schedule.is_at_checkpoint() {
            changed_bits =
                if epoch == self.latest_epoch { time.0 ^ self.latest_time.0 } else { u64::MAX };
            (self.latest_epoch, self.latest_time) = (epoch, time);
        }
        let (rank, was_full) = (u64::BITS - changed_bits.leading_zeros(), !self.is_empty());
        if self.queued.as_ref().is_none_or(|&(_, queued_rank)| queued_rank <= rank) {
            self.queued = Some((snapshot, rank));
        }
        was_full
    }

    pub fn pop(&mut self) -> Option<Box<Snapshot>> {
        self.queued.take().map(|(snapshot, _)| snapshot)
    }

    pub fn is_empty(&self) -> bool {
        self.queued.is_none()
    }
}
