//! The rule by which an operator votes for an anchor. It is pure, so that a model check explores it.

use qcx_replica::disaster_recovery::Rank;

/// What an operator knows from its own disk of one group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct DiskSummary {
    /// The rank of the highest block that the disk can execute and proves to be final.
    pub proven_rank: Rank,
    /// See `ChainTip::live_log_rank`.
    pub live_log_rank: Option<Rank>,
}

/// A certified block from which a plan proposes to continue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Candidate {
    pub rank: Rank,
    /// Whether `CommitProofs` shows that no other block has executed at its height.
    pub is_proven: bool,
}

/// In an intact group, this is the rule of a view change: two honest live logs hold the QC of each
/// committed block, and two honest operators vote, so `parent` extends every committed block.
///
/// In a lost group, nobody knows which blocks have committed. An unproven block would execute with
/// the sequence numbers that the lost chain may have given to another one, so `parent` needs a proof.
pub fn may_vote_for_anchor(is_group_lost: bool, own: &DiskSummary, parent: &Candidate) -> bool {
    parent.rank >= own.proven_rank
        && if is_group_lost {
            parent.is_proven
        } else {
            own.live_log_rank.is_some_and(|high_qc_rank| parent.rank >= high_qc_rank)
        }
}
