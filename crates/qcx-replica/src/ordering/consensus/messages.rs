//! Processes proposals, votes and timeouts, both the peers' and this replica's own.

use super::{Candidate, Consensus, Environment, PeerHealth};
use crate::ordering::message::PeerError;
use crate::ordering::{Heartbeat, OrderingMessage, Proposal};
use qcx_consensus::*;
use qcx_protocol::{Epoch, OperatorId};

impl Consensus {
    /// Sends a statement to the peers, and processes it like one of theirs.
    pub(super) fn publish_statement(
        &mut self,
        env: &mut Environment,
        health: &mut PeerHealth,
        message: OrderingMessage,
    ) {
        env.broadcast_message(message.clone());
        let sender = env.operator;
        let result = match message {
            OrderingMessage::Proposal(proposal) => self.handle_proposal(env, health, *proposal),
            OrderingMessage::Vote(vote) => self.handle_vote(env, health, sender, vote),
            OrderingMessage::Timeout(timeout, certificates) => {
                self.handle_timeout(env, health, sender, timeout, &certificates)
            }
            OrderingMessage::OrderVote { epoch, block, nonce } => {
                return self.handle_order_vote(env, sender, epoch, block, nonce);
            }
            _ => unreachable!("{message:?} is not a consensus statement"),
        };
        if let Err(error) = result {
            tracing::error!(group = %env.group, %error, "own message is invalid");
        }
    }

    /// The proposal's sender must be the author of its block.
    pub fn handle_proposal(
        &mut self,
        env: &Environment,
        health: &mut PeerHealth,
        proposal: Proposal,
    ) -> Result<(), PeerError> {
        let Proposal { block, parent_qc, tc, signature, .. } = &proposal;
        let author = block.author;
        let previous_view = tc.as_ref().map_or(parent_qc.view(), |tc| tc.view);
        let is_well_formed = block.parent == parent_qc.block()
            && block.parent.view < block.view
            && previous_view == block.view - 1
            && select_leader(block.view, &parent_qc.statement) == author;
        if !is_well_formed {
            return Err(PeerError::Malformed(
                "proposal is malformed or not from the view's leader",
            ));
        }
        if block.view <= self.tree.root().view {
            return Ok(());
        }
        let id = block.compute_id();
        if self.tree.get_certificate(id).is_some() {
            self.tree.insert_block(id, block.clone());
        }
        let statement = ProposalStatement { group: env.group, block: id };
        let signed = Signed { statement, signature: *signature };
        if let Some(latest) = self.latest_proposals[author.index()]
            && latest.statement.block.view >= id.view
        {
            health.record_conflict(env, author, Conflict::Proposals([latest, signed]));
            return Ok(());
        }
        if author != env.operator {
            signed.verify(env.committees().latest(), author)?;
        }
        let is_optimistic = proposal.is_optimistic();
        if !is_optimistic {
            self.process_qc(env, health, parent_qc)?;
        }
        if let Some(tc) = tc {
            self.process_tc(env, health, tc)?;
            if self.pacemaker.high_tc() != Some(tc) {
                self.pacemaker.verify_tc(env.committees(), tc)?;
            }
        }
        self.latest_proposals[author.index()] = Some(signed);
        let (received_at, cut, checks) = (env.now, None, Vec::new());
        let candidate = Candidate { id, proposal, received_at, is_optimistic, cut, checks };
        if is_optimistic {
            self.optimistic_candidates[author.index()] = Some(candidate);
            self.resume_optimistic_proposals();
        } else {
            self.accept_candidate(candidate);
        }
        Ok(())
    }

    /// The certificates of the candidate's proposal must be verified.
    pub(super) fn accept_candidate(&mut self, candidate: Candidate) {
        assert!(!candidate.proposal.is_optimistic(), "the parent of {:?} has no QC", candidate.id);
        self.tree.insert_block(candidate.id, candidate.proposal.block.clone());
        if candidate.id.view == self.pacemaker.view() {
            self.last_proposal_at = candidate.received_at;
            self.view_state.qc_formed_at.take_if(|_| !candidate.is_optimistic);
            self.view_state.candidates.push(candidate);
        }
    }

    pub fn handle_vote(
        &mut self,
        env: &Environment,
        health: &mut PeerHealth,
        voter: OperatorId,
        vote: Signed<VoteStatement>,
    ) -> Result<(), PeerError> {
        if vote.statement.group != env.group {
            return Err(ConsensusError::WrongGroup(vote.statement.group).into());
        }
        let view = vote.statement.block.view;
        if let Some(first) = self.pacemaker.get_vote(voter, view) {
            health.record_conflict(env, voter, Conflict::Votes([first, vote]));
            return Ok(());
        }
        let latest = &mut self.latest_statements[voter.index()].vote;
        if latest.is_none_or(|latest| latest.statement.block.view < view) {
            *latest = Some(vote);
        }
        self.pacemaker.insert_vote(voter, vote);
        if voter != env.operator {
            self.try_form_qc(env, health, vote.statement);
        }
        Ok(())
    }

    /// An own vote that completes a quorum also completes the peers' quorums. So it leaves first, and
    /// the next poll verifies their votes.
    pub fn poll_own_vote(&mut self, env: &Environment, health: &mut PeerHealth) {
        if let Some(vote) = self.latest_statements[env.operator.index()].vote {
            self.try_form_qc(env, health, vote.statement);
        }
    }

    fn try_form_qc(&mut self, env: &Environment, health: &mut PeerHealth, vote: VoteStatement) {
        if self.is_qc_needed(vote.block)
            && let Some(qc) = self.pacemaker.form_qc(env.committees(), vote)
        {
            self.record_verified_qc(env, health, qc);
            if self.pacemaker.high_qc().view() == vote.block.view {
                self.view_state.qc_formed_at = Some(env.now);
            }
        }
    }

    pub fn handle_order_vote(
        &mut self,
        env: &Environment,
        voter: OperatorId,
        epoch: Epoch,
        block: BlockId,
        nonce: u64,
    ) {
        self.safety.count_order_vote(env.committees(), voter, epoch, block, nonce);
    }

    pub fn handle_timeout(
        &mut self,
        env: &Environment,
        health: &mut PeerHealth,
        sender: OperatorId,
        timeout: Signed<TimeoutStatement>,
        certificates: &Certificates,
    ) -> Result<(), PeerError> {
        self.process_certificates(env, health, certificates)?;
        let latest = &mut self.latest_statements[sender.index()].timeout;
        if latest.is_none_or(|latest| latest.statement.view <= timeout.statement.view) {
            *latest = Some(timeout);
        }
        self.pacemaker.add_timeout(env.committees(), sender, timeout)?;
        self.enter_current_view(env, health);
        Ok(())
    }

    pub fn process_heartbeat_certificates(
        &mut self,
        env: &Environment,
        health: &mut PeerHealth,
        sender: OperatorId,
        Heartbeat { certificates, .. }: &Heartbeat,
    ) -> Result<(), PeerError> {
        self.safety.record_committed_epoch(sender, certificates.commit_qc.statement.epoch);
        self.process_certificates(env, health, certificates)
    }

    /// Returns whether the peer has restarted since its previous heartbeat.
    pub fn record_peer_nonce(&mut self, peer: OperatorId, nonce: u64) -> bool {
        self.safety.record_peer_nonce(peer, nonce)
    }
}
