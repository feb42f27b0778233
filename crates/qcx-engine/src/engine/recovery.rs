//! Keeps a shard from reusing the sequence numbers that a disaster recovery has lost.

use super::ShardEngine;
use qcx_protocol::capability::Capability;
use qcx_protocol::{RECOVERY_SEQUENCE_STEP, Sequence, compute_recovered_sequence};

impl ShardEngine {
    /// Applies the anchor block of a disaster recovery, after `set_committees` for that block.
    pub fn skip_lost_sequences(&mut self) {
        if self.is_frozen {
            return;
        }
        let epoch = self.committees.last().map_or(0, |latest| latest.epoch);
        // An added group also executes the anchors from before its shards' move. A range that
        // ends at a multiple of the step identifies its anchor's epoch, and covers all earlier ones.
        let is_applied = (self.lost_sequences.iter())
            .filter(|range| range.end().is_multiple_of(RECOVERY_SEQUENCE_STEP))
            .any(|range| *range.end() >= u64::from(epoch) * RECOVERY_SEQUENCE_STEP);
        if is_applied && self.has_capability(Capability::IdempotentRecoveryAnchor) {
            return;
        }
        let last_lost = compute_recovered_sequence(self.sequence, epoch);
        self.lost_sequences.push(self.sequence + 1..=last_lost);
        self.sequence = last_lost;
    }

    /// Whether this chain has an event at `sequence`.
    pub(super) fn has_sequence(&self, sequence: Sequence) -> bool {
        let mut lost_ranges = self.lost_sequences.iter();
        sequence <= self.sequence && !lost_ranges.any(|range| range.contains(&sequence))
    }
}
