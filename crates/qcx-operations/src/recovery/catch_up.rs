//! Finds, from the participants' reports alone, a plan with which a group could not start.

use super::{AnchorProposal, CopyRemedy, Plan, RecoveryError};
use qcx_protocol::topology::Topology;
use qcx_protocol::{CommitteeChain, Epoch, Genesis, GroupId, Height, QUORUM, WEAK_QUORUM};
use qcx_replica::disaster_recovery::ChainTip;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

pub(super) type Proposals = BTreeMap<GroupId, AnchorProposal>;

impl Plan {
    /// Returns the proposal of every group, after the checks that need no disk.
    pub(super) fn select_proposals(
        &self,
        genesis: &Genesis,
        topology: &Topology,
        chain: &CommitteeChain,
    ) -> Result<Proposals, RecoveryError> {
        let select_proposal = |group| {
            let count = self.list_tips(group).count();
            let proposal = self.propose_anchor(group).filter(|_| count >= QUORUM);
            Ok((group, proposal.ok_or(RecoveryError::TooFewParticipants { group, count })?))
        };
        let groups = self.list_groups(genesis, topology).into_iter();
        let proposals =
            groups.map(select_proposal).collect::<Result<Proposals, RecoveryError>>()?;
        for (&group, proposal) in &proposals {
            self.check_forks(group)?;
            self.check_expected_votes(group, proposal)?;
            self.check_committees(chain, group, &proposal.parent)?;
            self.check_gaps(group, &proposal.parent)?;
        }
        self.check_moves(genesis, topology).map(|()| proposals)
    }

    /// An approval keeps its node from starting, so nobody should approve a plan that lacks voters.
    pub fn check_expected_votes(
        &self,
        group: GroupId,
        proposal: &AnchorProposal,
    ) -> Result<(), RecoveryError> {
        match self.count_live_logs(group) {
            _ if self.lost_groups.contains(&group) => Ok(()),
            count if count < QUORUM => Err(RecoveryError::TooFewLiveLogs { group, count }),
            _ if self.count_expected_votes(group, proposal) < QUORUM => {
                Err(RecoveryError::UnexecutableBlock { group })
            }
            _ => Ok(()),
        }
    }

    /// The anchor of a plan that only some operators applied outranks the chain that the others kept.
    fn check_forks(&self, group: GroupId) -> Result<(), RecoveryError> {
        let tips = self.list_tips(group);
        let Some(highest) = tips.max_by_key(|tip| (tip.get_rank(), tip.get_stored_height())) else {
            return Ok(());
        };
        let (epoch, view) = highest.get_rank();
        let is_forked = |other: &ChainTip| {
            let (other_epoch, other_view) = other.get_rank();
            other_epoch != epoch
                && (other_view >= view || !highest.includes_tip(&other.truncate_log(0)))
        };
        let Some(&seat) = self.list_seats(group, is_forked).first() else { return Ok(()) };
        let height = self.participants[&seat].tips[&group].height;
        Err(RecoveryError::ForkedDisk { seat, group, height, holders: self.list_holders(highest) })
    }

    /// A replica refuses the blocks of a committee that is two seats old. It passes them only with
    /// a checkpoint that two peers hold.
    fn check_committees(
        &self,
        chain: &CommitteeChain,
        group: GroupId,
        parent: &ChainTip,
    ) -> Result<(), RecoveryError> {
        let min_epoch = chain.find_oldest_trusted_epoch(parent.get_rank().0);
        let current =
            Vec::from_iter(self.list_tips(group).filter(|tip| tip.get_rank().0 >= min_epoch));
        let has_checkpoint = list_common_checkpoints(&current).any(|(_, epoch)| epoch >= min_epoch);
        if current.len() >= QUORUM || has_checkpoint {
            return Ok(());
        }
        let (count, height, remedy) =
            (current.len(), parent.height, self.create_copy_remedy(parent));
        Err(RecoveryError::RetiredCommittee { count, height, min_epoch, remedy })
    }

    /// Returns, in descending order, the height from which each participant needs its peers' blocks:
    /// that of its own history, or of a checkpoint that two participants hold.
    pub(super) fn list_catch_up_heights(&self, group: GroupId) -> Vec<Height> {
        let tips = Vec::from_iter(self.list_tips(group));
        let common_height = list_common_checkpoints(&tips).max().map_or(0, |(height, _)| height);
        let mut heights =
            Vec::from_iter(tips.iter().map(|tip| tip.get_stored_height().max(common_height)));
        heights.sort_by(|left, right| right.cmp(left));
        heights
    }

    /// Returns the height up to which the participants have every batch above `height`.
    fn find_reachable_height(&self, group: GroupId, height: Height) -> Height {
        let mut sources = Vec::from_iter(self.list_tips(group));
        sources.sort_by_key(|source| source.last_missing_height);
        sources.into_iter().fold(height, |height, source| {
            match source.last_missing_height <= height {
                true => height.max(source.get_stored_height()),
                false => height,
            }
        })
    }

    /// Returns a range with all kept batches of `group` that no participant reports. A checkpoint has
    /// their effects, but lookups of their outcomes fail.
    pub fn find_missing_heights(&self, group: GroupId) -> Option<RangeInclusive<Height>> {
        let highest = self.list_tips(group).max_by_key(|tip| tip.get_stored_height())?;
        let (last_height, released_height) =
            (highest.get_stored_height(), highest.retention_height.saturating_sub(1));
        let gap_ends = self.list_tips(group).map(|tip| tip.last_missing_height).chain([0]);
        let gap_end = gap_ends
            .filter(|&height| self.find_reachable_height(group, height) >= last_height)
            .min()?;
        let heights =
            self.find_reachable_height(group, released_height).saturating_add(1)..=gap_end;
        (!heights.is_empty()).then_some(heights)
    }

    fn check_gaps(&self, group: GroupId, parent: &ChainTip) -> Result<(), RecoveryError> {
        let can_catch_up = |&height: &Height| {
            self.find_reachable_height(group, height) >= parent.get_stored_height()
        };
        let count = self.list_catch_up_heights(group).into_iter().filter(can_catch_up).count();
        if count >= QUORUM {
            return Ok(());
        }
        Err(RecoveryError::HistoryGap {
            count,
            height: parent.height,
            remedy: self.create_copy_remedy(parent),
        })
    }

    pub(super) fn create_copy_remedy(&self, parent: &ChainTip) -> CopyRemedy {
        let group = parent.certificate.statement.group;
        let below_height = parent.log_blocks.is_empty().then(|| parent.height.saturating_add(1));
        // A restore with a height limit omits the log.
        let is_source = |tip: &ChainTip| {
            tip.includes_tip(parent)
                && (below_height.is_none() || tip.get_stored_height() == parent.height)
        };
        CopyRemedy {
            group,
            holders: self.list_seats(group, is_source),
            below_height,
            is_group_lost: self.lost_groups.contains(&group),
            has_approval: self.has_approval(),
        }
    }
}

/// Returns the checkpoints that two of `tips` hold.
fn list_common_checkpoints<'a>(
    tips: &'a [&ChainTip],
) -> impl Iterator<Item = (Height, Epoch)> + 'a {
    tips.iter().flat_map(|tip| &tip.checkpoints).copied().filter(|checkpoint| {
        tips.iter().filter(|tip| tip.checkpoints.contains(checkpoint)).count() >= WEAK_QUORUM
    })
}
