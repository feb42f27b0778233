//! Completes what a leader sent to only some replicas.
//!
//! A lying leader can form a QC with two honest replicas and leave the third without the block or
//! the QC. If the third leads next, its view fails and the other two complain about it. So a block
//! is fetched as soon as an honest vote names it, and a QC that a peer may lack is forwarded.

use super::compaction::{HeldCounts, omit_held_segments};
use super::message::PeerError;
use super::{Ordering, OrderingMessage};
use qcx_consensus::{
    Block, BlockId, Conflict, ProposalStatement, QuorumCertificate, Signed, VoteStatement,
};
use qcx_protocol::{OperatorId, WEAK_QUORUM};
use std::sync::Arc;
use std::time::Duration;

/// How long the fourth vote or the next proposal may take before the QC is forwarded.
const FORWARD_DELAY: Duration = Duration::from_micros(400);

impl Ordering {
    /// Called when this replica has formed the QC that opens the current view.
    pub(super) fn schedule_qc_forwarding(&mut self) {
        self.view_state.forward_qc_at = Some(self.now + FORWARD_DELAY);
    }

    pub(super) fn poll_repair(&mut self) {
        if !self.config.block_repair || self.is_lagging() {
            return;
        }
        if let Some((id, voters)) = self.find_missing_block()
            && self.requested_block.replace(id) != Some(id)
        {
            for voter in voters.into_iter().take(WEAK_QUORUM) {
                self.send_message(voter, OrderingMessage::FetchBlock(id, HeldCounts::default()));
            }
        }
        if let Some(deadline) = self.view_state.forward_qc_at
            && self.may_peer_lack_qc()
            && self.check_deadline(deadline)
        {
            self.view_state.forward_qc_at = None;
            self.broadcast_message(OrderingMessage::Certificate(self.pacemaker.high_qc().clone()));
        }
    }

    /// A block that this replica lacks, with at least two peers that voted for it. If its parent is
    /// missing too, catch-up fetches both.
    fn find_missing_block(&self) -> Option<(BlockId, Vec<OperatorId>)> {
        let is_missing = |VoteStatement { block, parent, .. }: VoteStatement| {
            block.view > self.tree.root().view
                && self.tree.get_block(block).is_none()
                && self.tree.find_path(parent).is_some()
        };
        let (qc, peers) = (self.pacemaker.high_qc(), self.context.operator.peers());
        if is_missing(qc.statement) {
            let signers = qc.signatures.iter().map(|share| share.operator);
            return Some((qc.block(), signers.filter(|signer| peers.contains(signer)).collect()));
        }
        let get_voted_block = |peer| {
            let vote = self.pacemaker.get_vote(peer, self.pacemaker.view())?;
            is_missing(vote.statement).then_some(vote.statement.block)
        };
        let missing = peers.into_iter().filter_map(get_voted_block);
        let list_voters =
            |id| peers.into_iter().filter(move |&peer| get_voted_block(peer) == Some(id));
        (missing.map(|id| (id, list_voters(id).collect::<Vec<_>>())))
            .find(|(_, voters)| voters.len() >= WEAK_QUORUM)
    }

    /// An honest author gets three honest votes. So do the three replicas besides a lying one, and
    /// every replica forms a QC from those. The next proposal carries the QC too.
    fn may_peer_lack_qc(&self) -> bool {
        let (qc, leader) = (self.pacemaker.high_qc(), self.pacemaker.leader());
        let latest_proposal = self.peers[leader.index()].latest_proposal;
        let is_vote_missing = |voter: OperatorId| {
            let vote = self.pacemaker.get_vote(voter, qc.view());
            vote.is_none_or(|vote| vote.statement != qc.statement)
                && (voter == self.context.operator
                    || self.peers[voter.index()].is_responsive(self.now))
        };
        latest_proposal.is_none_or(|proposal| proposal.statement.block.view <= qc.view())
            && (self.tree.get_block(qc.block()))
                .is_none_or(|stored| stored.block.author.peers().into_iter().any(is_vote_missing))
    }

    pub(super) fn handle_forwarded_qc(&mut self, qc: &QuorumCertificate) -> Result<(), PeerError> {
        if qc.view() > self.pacemaker.high_qc().view() { self.process_qc(qc) } else { Ok(()) }
    }

    pub(super) fn serve_block(
        &mut self,
        peer: OperatorId,
        id: BlockId,
        held_counts: HeldCounts,
    ) -> Result<(), PeerError> {
        if self.peers[peer.index()].has_service_budget(self.now)
            && let Some(stored) = self.tree.get_block(id)
        {
            let block = Arc::new(omit_held_segments(&stored.block, held_counts));
            let byte_count = block.segments().map(|segment| size_of_val(segment.entries())).sum();
            self.peers[peer.index()].charge_service(byte_count, self.now);
            let proposal = self.peers[block.author.index()].latest_proposal;
            self.send_message(peer, OrderingMessage::Block(block, proposal));
        }
        Ok(())
    }

    pub(super) fn handle_fetched_block(
        &mut self,
        block: Arc<Block>,
        proposal: Option<Signed<ProposalStatement>>,
    ) -> Result<(), PeerError> {
        let is_match = |&id: &BlockId| {
            id.view == block.view
                && id.view > self.tree.root().view
                && self.tree.get_block(id).is_none()
                && id == block.compute_id()
        };
        let Some(id) = self.requested_block.filter(is_match) else { return Ok(()) };
        let author = block.author;
        self.tree.insert_block(id, block);
        if let (Some(received), Some(forwarded)) =
            (self.peers[author.index()].latest_proposal, proposal)
            && received.statement.block.view == id.view
        {
            // An invalid signature is the fault of the forwarding peer, not of the author.
            forwarded.verify(self.committees.latest(), author)?;
            self.record_conflict(author, Conflict::Proposals([received, forwarded]));
        }
        Ok(())
    }
}
