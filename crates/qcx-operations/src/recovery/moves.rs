//! Keeps each moved shard in one group. If a source group has lost a move, its anchor freezes the shard,
//! and the added group continues. `journal/lost-moves.md` has the safety argument.

use super::{Plan, RecoveryError};
use qcx_protocol::shard_move::{GroupDefinition, MovedShard};
use qcx_protocol::topology::Topology;
use qcx_protocol::{Genesis, GroupId, ShardId, WEAK_QUORUM};
use qcx_replica::disaster_recovery::{
    FinalStateSummary, LostMoves, SurvivingChain, TransferRange, TransferSet,
};
use std::collections::BTreeSet;

impl Plan {
    /// Returns the final states that two participants report, one of which is honest.
    fn list_final_states(&self) -> Vec<&FinalStateSummary> {
        let tips = self.participants.values().flat_map(|participant| &participant.tips);
        let mut confirmed = Vec::new();
        for (&group, tip) in tips {
            if let Some(summary) = &tip.final_states
                && !confirmed.contains(&summary)
                && self.list_seats(group, |other| other.final_states == tip.final_states).len()
                    >= WEAK_QUORUM
            {
                confirmed.push(summary);
            }
        }
        confirmed
    }

    /// Returns each shard of `list_final_states`, after its source group.
    pub(super) fn list_moved_shards(&self) -> BTreeSet<(GroupId, ShardId)> {
        let moves = self.list_final_states().into_iter().flat_map(|it| &it.definition.shards);
        moves.map(|moved| (moved.source, moved.shard)).collect()
    }

    /// Whether the reports show that the source group keeps the move to `destination`.
    fn keeps_move(&self, MovedShard { shard, source }: MovedShard, destination: GroupId) -> bool {
        let heights = self.list_tips(destination).filter_map(|tip| tip.source_heights.get(&source));
        let is_covered = match heights.min() {
            Some(&height) => {
                self.propose_anchor(source).is_some_and(|it| height <= it.surviving_height)
            }
            None => self.list_tips(destination).all(|tip| tip.last_header.is_none()),
        };
        // A replica that fetched the final state later holds a later header. One of two claims is honest.
        let claims =
            self.list_seats(source, |tip| tip.moved_shards.get(&shard) == Some(&destination));
        is_covered || claims.len() >= WEAK_QUORUM
    }

    /// Returns the shards that the anchor of `source` freezes. It ignores one that is frozen already.
    pub fn list_lost_moves(&self, source: GroupId) -> LostMoves {
        // A source without a state executes no anchor, and its own source could run the shard again.
        let summaries = self.list_final_states().into_iter().filter(|_| self.keeps_batches(source));
        let moves = summaries.flat_map(|FinalStateSummary { definition, .. }| {
            let shards = definition.iter_shards_of_source(source);
            shards.map(|shard| (shard, definition.group))
        });
        moves
            .filter(|&(shard, group)| !self.keeps_move(MovedShard { shard, source }, group))
            .collect()
    }

    /// Refuses a plan in which a shard could trade in two groups, as far as the reports show.
    pub(super) fn check_moves(
        &self,
        genesis: &Genesis,
        topology: &Topology,
    ) -> Result<(), RecoveryError> {
        for GroupDefinition { group, shards } in self.define_started_groups(genesis, topology)? {
            for moved @ MovedShard { shard, source } in shards {
                if !self.keeps_move(moved, group)
                    && self.list_lost_moves(source).get(&shard) != Some(&group)
                {
                    let (source_group, destination) = (source, group);
                    return Err(RecoveryError::LostMove { source_group, shard, destination });
                }
            }
        }
        Ok(())
    }

    /// Checks on a voter's own `chain` of `source_group` that exactly the shards of `definitions`, which
    /// are those of the started groups, are frozen by the end of the anchor.
    pub(super) fn check_own_moves(
        &self,
        source_group: GroupId,
        chain: &SurvivingChain,
        definitions: &[GroupDefinition],
        reported_debits: &[TransferSet],
    ) -> Result<(), RecoveryError> {
        let (mut earlier_moves, mut new_moves) =
            (chain.lost_moves.clone(), self.list_lost_moves(source_group));
        // The disks of an intact group have its moves.
        new_moves.retain(|_, _| self.lost_groups.contains(&source_group));
        for definition @ &GroupDefinition { group: destination, .. } in definitions {
            for shard in definition.iter_shards_of_source(source_group) {
                if earlier_moves.remove(&shard) || new_moves.get(&shard) == Some(&destination) {
                    self.check_final_credits((source_group, shard), definition, reported_debits)?;
                } else if !chain.may_include_move(shard, destination) {
                    return Err(RecoveryError::LostMove { source_group, shard, destination });
                }
            }
        }
        let shard = earlier_moves.first().copied();
        shard.map_or(Ok(()), |shard| Err(RecoveryError::LostDestination { source_group, shard }))
    }

    /// The last credits before a lost move are in no batch, so it checks all of the shard's final state.
    fn check_final_credits(
        &self,
        (source_group, shard): (GroupId, ShardId),
        definition: &GroupDefinition,
        reported_debits: &[TransferSet],
    ) -> Result<(), RecoveryError> {
        let (destination, mut summaries) = (definition.group, self.list_final_states());
        summaries.retain(|summary| summary.definition == *definition);
        if summaries.is_empty() {
            return Err(RecoveryError::LostMove { source_group, shard, destination });
        }
        let mut credits = TransferSet::default();
        let ranges = summaries.iter().flat_map(|summary| &summary.credits);
        (ranges.filter(|range| range.destination == shard))
            .for_each(|range| credits.insert_range(range.clone()));
        credits.remove_common(reported_debits);
        let Some(TransferRange { source: source_shard, .. }) = credits.iter_ranges().next() else {
            return Ok(());
        };
        Err(RecoveryError::UnbackedFinalState { source_group, shard, source_shard, destination })
    }
}
