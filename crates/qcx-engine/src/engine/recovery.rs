//! Keeps a shard from reusing the sequence numbers that a disaster recovery has lost, and from running
//! in a group that has lost its move.

use super::ShardEngine;
use qcx_protocol::capability::Capability;
use qcx_protocol::shard_move::GroupDefinition;
use qcx_protocol::{GroupId, RECOVERY_SEQUENCE_STEP, Sequence, compute_recovered_sequence};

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

    /// Freezes the shard at the end of an anchor's batch, because it has moved to `group` in the lost part of
    /// the chain. Its definition lists no shard, so that no group can start from this earlier state.
    pub fn apply_lost_move(&mut self, group: GroupId) {
        if self.is_frozen {
            return;
        }
        // An earlier snapshot format cannot store the definition.
        if !self.has_capability(Capability::FlatSnapshot) {
            let version = Capability::FlatSnapshot.get_first_version();
            self.activate_rules(version.into()).expect("any earlier version can activate it");
        }
        self.destination = Some(triomphe::Arc::new(GroupDefinition { group, shards: Vec::new() }));
    }

    /// Whether `apply_lost_move` has frozen the shard, which may then lack its last outcomes and updates.
    pub fn has_lost_move(&self) -> bool {
        self.destination.as_ref().is_some_and(|definition| definition.shards.is_empty())
    }

    /// Whether this chain has an event at `sequence`.
    pub(super) fn has_sequence(&self, sequence: Sequence) -> bool {
        let mut lost_ranges = self.lost_sequences.iter();
        sequence <= self.sequence && !lost_ranges.any(|range| range.contains(&sequence))
    }
}
