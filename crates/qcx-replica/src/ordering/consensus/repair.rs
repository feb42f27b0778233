//! Completes what a leader sent to only some replicas.
//!
//! A Byzantine leader can form a QC with two honest replicas and leave the third without the block
//! or the QC. If the third leads next, its view fails and the other two complain about it. So a block
//! is fetched as soon as an honest vote names it, and a QC that a peer may lack is forwarded.

use super::{Consensus, Environment, PeerHealth};
use crate::ordering::compaction::{HeldCounts, omit_held_segments};
use crate::ordering::message::PeerError;
use crate::ordering::{Defence, OrderingMessage};
use qcx_consensus::{Block, BlockId, Conflict, ProposalStatement, Signed, VoteStatement};
use qcx_protocol::{OperatorId, WEAK_QUORUM};
use std::sync::Arc;
use std::time::Duration;

/// How long the fourth vote or the next proposal may take before the QC is forwarded.
const FORWARD_DELAY: Duration = Duration::from_micros(400);

impl Consensus {
    pub fn poll_repair(&mut self, env: &mut Environment, health: &PeerHealth) {
        if !env.config.has_defence(Defence::BlockRepair) || self.is_lagging() {
            return;
        }
        if let Some((id, voters)) = self.find_missing_block(env)
            && self.requested_block.replace(id) != Some(id)
        {
            for voter in voters.into_iter().take(WEAK_QUORUM) {
                env.send_message(voter, OrderingMessage::FetchBlock(id, HeldCounts::default()));
            }
        }
        if let Some(formed_at) = self.view_state.qc_formed_at
            && self.may_peer_lack_qc(env, health)
            && env.poll_deadline(formed_at + FORWARD_DELAY)
        {
            self.view_state.qc_formed_at = None;
            env.broadcast_message(OrderingMessage::Certificate(self.pacemaker.high_qc().clone()));
        }
    }

    /// A block that this replica lacks, with at least two peers that voted for it. If its parent is
    /// missing too, catch-up fetches both.
    fn find_missing_block(&self, env: &Environment) -> Option<(BlockId, Vec<OperatorId>)> {
        let is_missing = |VoteStatement { block, parent, .. }: VoteStatement| {
            block.view > self.tree.root().view
                && self.tree.get_block(block).is_none()
                && self.tree.find_path(parent).is_some()
        };
        let (qc, peers) = (self.pacemaker.high_qc(), env.operator.peers());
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

    /// An honest author gets three honest votes. So do the three replicas besides a Byzantine one,
    /// and every replica forms a QC from those.
    fn may_peer_lack_qc(&self, env: &Environment, health: &PeerHealth) -> bool {
        let qc = self.pacemaker.high_qc();
        let is_vote_missing = |voter: OperatorId| {
            let vote = self.pacemaker.get_vote(voter, qc.view());
            vote.is_none_or(|vote| vote.statement != qc.statement)
                && (voter == env.operator || health[voter].is_responsive(env.now))
        };
        // The tree has no author for a missing or a committed block, so all four votes count then.
        let author = self.tree.get_block(qc.block()).map(|stored| stored.block.author);
        OperatorId::ALL.into_iter().filter(|&voter| Some(voter) != author).any(is_vote_missing)
    }

    pub fn serve_block(
        &self,
        env: &mut Environment,
        health: &mut PeerHealth,
        peer: OperatorId,
        id: BlockId,
        held_counts: HeldCounts,
    ) {
        if health[peer].has_service_budget(env.now)
            && let Some(stored) = self.tree.get_block(id)
        {
            let block = Arc::new(omit_held_segments(&stored.block, held_counts));
            let byte_count = block.segments().map(|segment| segment.count_record_bytes()).sum();
            health[peer].charge_service(byte_count, env.now);
            let proposal = self.latest_proposals[block.author.index()];
            env.send_message(peer, OrderingMessage::Block(block, proposal));
        }
    }

    pub fn handle_fetched_block(
        &mut self,
        env: &mut Environment,
        health: &mut PeerHealth,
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
        if let Some(forwarded) = proposal
            && let Some(received) = self.compare_proposals(env, health, author, forwarded)?
        {
            // One complaint excludes nobody, and each equivocation can orphan an optimistic proposal.
            env.broadcast_message(OrderingMessage::ConflictingProposal(author, received));
        }
        Ok(())
    }

    /// Returns the proposal that `author` sent to this replica, if `forwarded` conflicts with it.
    pub fn compare_proposals(
        &self,
        env: &Environment,
        health: &mut PeerHealth,
        author: OperatorId,
        forwarded: Signed<ProposalStatement>,
    ) -> Result<Option<Signed<ProposalStatement>>, PeerError> {
        let id = forwarded.statement.block;
        let conflicting =
            self.latest_proposals[author.index()].filter(|Signed { statement, .. }| {
                statement.block.view == id.view && statement.block != id
            });
        if let Some(received) = conflicting {
            // An invalid signature is the fault of the forwarding peer, not of the author.
            forwarded.verify(env.committees().latest(), author)?;
            health.record_conflict(env, author, Conflict::Proposals([received, forwarded]));
        }
        Ok(conflicting)
    }
}
