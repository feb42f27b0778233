//! Agrees with the peers on a chain of blocks, each of which extends the four arrival logs.
//!
//! The files hold the roles in a view: `proposing`, `voting` and `view_change`. They receive through
//! `messages` and `certificates`, and write through `persistence`. `repair` completes what a leader
//! sent to only some replicas. All of them affect only progress; `SafetyRules` decides the rest.

mod certificates;
mod messages;
mod optimistic;
mod persistence;
mod proposing;
mod repair;
mod stall;
#[cfg(test)]
mod tests;
mod timeouts;
mod view_change;
mod voting;

pub(super) use stall::MAX_EXPIRY_AGE;

use super::arrival_logs::ArrivalLogs;
use super::committed_chain::CommittedChain;
use super::environment::Environment;
use super::peer_health::PeerHealth;
use super::request_store::RequestStore;
use super::safety_rules::SafetyRules;
use super::{CertifiedBlock, LatestStatements, Proposal};
use qcx_consensus::*;
use qcx_protocol::coverage::RarePath;
use qcx_protocol::{Epoch, OPERATOR_COUNT, OperatorId, Timestamp};
use qcx_sequencer::{AvailabilityCheck, Cut, Segment, Sequencer};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

/// A replica this many views behind the known commits fetches only the chain.
pub(super) const MAX_VIEW_LAG: View = 128;

/// The components that `Consensus` uses to build, check and persist a block.
pub(super) struct Dependencies<'a> {
    pub env: &'a mut Environment,
    pub health: &'a mut PeerHealth,
    pub store: &'a mut RequestStore,
    pub logs: &'a mut ArrivalLogs,
    pub sequencer: &'a Sequencer,
}

pub(super) enum ConsensusEvent {
    /// A vote may wait for requests. `list_body_checks` names their segments.
    NeedBodies {
        fetch_at: Timestamp,
    },
    /// A proposal holds a segment that its leader did not broadcast, so no quota has counted it.
    UnchargedSegment {
        author: OperatorId,
        segment: Arc<Segment>,
    },
    /// A vote for the block waits for its record's sync, and the previous view has not failed.
    VoteRecorded(BlockId),
    /// An order vote for the block waits for its record's sync.
    OrderVoteRecorded(BlockId),
    OrderVoteSent(BlockId),
}

/// A proposed segment with a request that this replica lacks.
pub(super) struct BodyCheck {
    pub author: OperatorId,
    pub availability: AvailabilityCheck,
    /// The peer to fetch from: the leader, or one that has voted.
    holder: OperatorId,
}

/// A proposal that waits for its parent's QC, its ancestors or request bodies.
struct Candidate {
    id: BlockId,
    proposal: Proposal,
    received_at: Timestamp,
    is_optimistic: bool,
    /// Set once the parent is known and the log tips are verified.
    cut: Option<Cut>,
    checks: Vec<BodyCheck>,
}

#[derive(Default)]
struct ViewState {
    view: View,
    leader: Option<OperatorId>,
    candidates: Vec<Candidate>,
    propose_at: Option<Timestamp>,
    /// When this replica formed the QC that opened the view, until it or a proposal forwards it.
    qc_formed_at: Option<Timestamp>,
    /// The fallback to round-robin chose the leader whose view has just failed.
    has_leader_failed: bool,
    /// This replica has refused the proposal, because it is late or exceeds a relay quota.
    has_refused_block: bool,
    /// The view was abandoned for a cause that an earlier view has already charged to a leader.
    is_failure_charged: bool,
    timer_started_at: Option<Timestamp>,
    /// How long this replica's oldest segment outside the proposed cut had been published.
    cut_age: Duration,
    timed_out_at: Option<Timestamp>,
    first_timed_out_at: Option<Timestamp>,
}

pub(super) struct Consensus {
    safety: SafetyRules,
    pacemaker: Pacemaker,
    tree: BlockTree,
    view_state: ViewState,
    stall: stall::StallState,
    latest_proposals: [Option<Signed<ProposalStatement>>; OPERATOR_COUNT],
    /// Each author's proposal that waits for its parent's QC.
    optimistic_candidates: [Option<Candidate>; OPERATOR_COUNT],
    latest_statements: [LatestStatements; OPERATOR_COUNT],
    /// When the latest proposal by any leader arrived.
    last_proposal_at: Timestamp,
    requested_block: Option<BlockId>,
    view_timeout_count: u64,
    /// An estimate of the one-way delay; see `update_network_delay`.
    network_delay: Duration,
    events: VecDeque<ConsensusEvent>,
}

impl Consensus {
    /// `root` is the last committed block, and ends at `root_cut`.
    pub fn new(env: &Environment, safety: SafetyRules, root: BlockId, root_cut: Cut) -> Self {
        Self {
            safety,
            pacemaker: Pacemaker::new(env.group, env.operator, Certificates::genesis(env.group)),
            tree: BlockTree::new(root, root_cut),
            view_state: ViewState::default(),
            stall: Default::default(),
            latest_proposals: Default::default(),
            optimistic_candidates: Default::default(),
            latest_statements: Default::default(),
            last_proposal_at: Timestamp::ZERO,
            requested_block: None,
            view_timeout_count: 0,
            network_delay: Duration::ZERO,
            events: VecDeque::new(),
        }
    }

    pub fn safety(&self) -> &SafetyRules {
        &self.safety
    }

    pub fn pacemaker(&self) -> &Pacemaker {
        &self.pacemaker
    }

    pub fn tree(&self) -> &BlockTree {
        &self.tree
    }

    pub fn view_timeout_count(&self) -> u64 {
        self.view_timeout_count
    }

    pub fn get_latest_statements(&self, operator: OperatorId) -> LatestStatements {
        self.latest_statements[operator.index()]
    }

    pub fn pop_event(&mut self) -> Option<ConsensusEvent> {
        self.events.pop_front()
    }

    pub fn reset_seat(&mut self, seat: OperatorId) {
        self.safety.reset_seat(seat);
        self.pacemaker.remove_shares(seat);
        self.latest_proposals[seat.index()] = None;
        self.optimistic_candidates[seat.index()] = None;
        self.latest_statements[seat.index()] = LatestStatements::default();
        // The retired key may have authenticated their segments.
        for candidate in &mut self.view_state.candidates {
            (candidate.cut, candidate.checks) = (None, Vec::new());
        }
    }

    pub fn is_voting(&self) -> bool {
        self.safety.is_voting()
    }

    /// The epoch of the last committed block, or 0 until a block follows the checkpoint.
    pub fn get_committed_epoch(&self) -> Epoch {
        self.tree.get_certificate(self.tree.root()).map_or(0, |qc| qc.statement.epoch)
    }

    /// Whether this replica has applied a disaster recovery whose anchor it has not committed yet.
    /// The tree also holds unchecked proposals, so only its QC shows that a block is an anchor.
    pub fn has_uncommitted_anchor(&self) -> bool {
        let mut anchors = self.tree.iter_blocks().filter(|block| block.skips_lost_sequences());
        anchors.any(|block| self.tree.get_certificate(block.compute_id()).is_some())
    }

    pub fn get_view_lag(&self) -> View {
        self.pacemaker.commit_target().view.saturating_sub(self.tree.root().view)
    }

    pub fn is_lagging(&self) -> bool {
        self.get_view_lag() > MAX_VIEW_LAG
    }

    /// Whether a block, QC or request that this replica needs is missing.
    pub fn has_gap(&self, chain: &CommittedChain) -> bool {
        self.get_view_lag() > 0 || chain.has_incomplete_block() || self.lacks_certified_block()
    }

    /// Whether the block of the highest QC, or one of its ancestors, is missing.
    pub fn lacks_certified_block(&self) -> bool {
        let high_block = self.pacemaker.high_qc().block();
        high_block.view > self.tree.root().view && self.tree.find_path(high_block).is_none()
    }

    /// Whether a certified block with segments still needs a further view in order to commit, or
    /// to sequence its requests.
    pub fn has_uncommitted_segments(&self, sequencer: &Sequencer) -> bool {
        let committed_view = self.pacemaker.commit_target().view.max(self.tree.root().view);
        let mut id = self.pacemaker.high_qc().block();
        while id.view > committed_view {
            match self.tree.get_block(id) {
                Some(stored) if stored.block.is_empty() => id = stored.block.parent,
                _ => return true,
            }
        }
        sequencer.is_awaiting_block()
    }

    /// Whether a peer that has timed out or is rejoining, or a new epoch, needs this view to end.
    fn is_view_requested(&self, env: &Environment, health: &PeerHealth) -> bool {
        let qc_view = Some(self.pacemaker.high_qc().view());
        self.pacemaker.list_timed_out().next().is_some()
            || env.operator.peers().into_iter().any(|peer| health[peer].rejoin_view() > qc_view)
            || self.get_committed_epoch() < env.committees().epoch()
    }

    /// The cut of the highest certified block, unless a block is missing.
    pub fn find_certified_cut(&mut self) -> Option<Cut> {
        self.tree.compute_cut(self.pacemaker.high_qc().block())
    }

    /// The cuts of the highest certified block and of the blocks that this replica has voted for.
    pub fn list_supported_cuts(&mut self) -> Vec<Cut> {
        let ids = self.tree.list_written_leaves().into_iter();
        let ids = ids.chain([self.pacemaker.high_qc().block()]);
        ids.filter_map(|id| self.tree.compute_cut(id)).collect()
    }

    /// Whether a proposal by `leader` waits for this replica's vote.
    pub fn has_candidate(&self, leader: OperatorId) -> bool {
        self.view_state.candidates.iter().any(|candidate| candidate.proposal.block.author == leader)
    }

    /// Gives up the proposal of `leader`, and with it the view.
    pub fn refuse_candidate(&mut self, leader: OperatorId) {
        self.view_state.candidates.retain(|candidate| candidate.proposal.block.author != leader);
        self.view_state.has_refused_block |= leader == self.pacemaker.leader();
    }

    /// The segments whose missing requests `holder` can serve, and for which a vote waits.
    pub fn list_body_checks(&mut self, holder: OperatorId) -> impl Iterator<Item = &mut BodyCheck> {
        let candidates = self.view_state.candidates.iter_mut();
        candidates
            .flat_map(|candidate| &mut candidate.checks)
            .filter(move |check| check.holder == holder)
    }

    /// Adds consecutive blocks whose QCs are recorded. Returns the distance of the last one from the
    /// root, if it connects to the root.
    pub fn insert_certified_blocks(&mut self, blocks: &[Arc<CertifiedBlock>]) -> Option<usize> {
        for certified in blocks {
            let id = certified.certificate.block();
            if id.view > self.tree.root().view {
                let stored = self.tree.insert_block(id, certified.block.clone());
                // A second reply for the verdicts omits the requests.
                if !certified.requests.is_empty() {
                    stored.attached_requests = certified.requests.clone();
                }
            }
        }
        let last_id = blocks.last()?.certificate.block();
        // Connected blocks are exempt from eviction once their cuts are known.
        self.tree.compute_cut(last_id)?;
        self.tree.find_path(last_id).map(|path| path.len())
    }

    pub fn evict_orphans(&mut self) {
        self.tree.evict_orphans();
    }

    /// The committed blocks above the root, oldest first. `fetched_target` is the highest block
    /// that the QCs of a fetched range commit.
    pub fn find_commit_path(&self, fetched_target: Option<BlockId>) -> Vec<BlockId> {
        let fetched_target = fetched_target.filter(|target| target.view > self.tree.root().view);
        let qc_target = fetched_target.unwrap_or(self.pacemaker.commit_target());
        RarePath::HistoryTailCommitted
            .record_if(qc_target.view > self.pacemaker.commit_target().view);
        // With a gap below the target, the blocks before the gap commit. No peer may hold them.
        let qc_path = self.tree.find_path(qc_target).or_else(|| {
            let certificates = self.tree.list_connected_certificates();
            let target = certificates.filter_map(|qc| qc.statement.get_committed_block()).max()?;
            self.tree.find_path(target)
        });
        let ordered_path = self.safety.ordered_block().and_then(|id| self.tree.find_path(id));
        qc_path.into_iter().chain(ordered_path).max_by_key(Vec::len).unwrap_or_default()
    }

    /// Makes the next block of `find_commit_path` the root, if its QC is known.
    pub fn commit_block(&mut self, id: BlockId) -> Option<(StoredBlock, QuorumCertificate)> {
        let root = self.tree.root();
        let (stored, certificate) = self.tree.commit_child(id)?;
        assert_eq!(stored.block.parent, root, "a commit skipped a block");
        Some((stored, certificate))
    }

    pub fn install_root(&mut self, root: BlockId, root_cut: Cut) {
        self.tree.set_root(root, root_cut);
    }
}
