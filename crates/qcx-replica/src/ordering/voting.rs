//! The voter's side of a view: validates proposals, votes and collects votes.

use super::message::PeerError;
use super::{Ordering, OrderingMessage, Proposal};
use qcx_consensus::*;
use qcx_protocol::OperatorId;
use qcx_sequencer::{AvailabilityCheck, Cut, RequestKey, TipStatement};

pub(super) struct SegmentCheck {
    pub author: OperatorId,
    /// The peer to fetch from: the leader, or one that has voted.
    pub holder: OperatorId,
    pub availability: AvailabilityCheck,
}

/// A justified proposal of the current view that waits for its ancestors or request bodies.
pub(super) struct Candidate {
    pub author: OperatorId,
    pub checks: Vec<SegmentCheck>,
    id: BlockId,
    proposal: Proposal,
    /// Set once the parent is known and the log tips are verified.
    cut: Option<Cut>,
}

impl Candidate {
    pub fn reset_verification(&mut self) {
        (self.cut, self.checks) = (None, Vec::new());
    }
}

impl Ordering {
    pub(super) fn handle_proposal(
        &mut self,
        author: OperatorId,
        proposal: Proposal,
    ) -> Result<(), PeerError> {
        let Proposal { block, parent_qc, tc, .. } = &proposal;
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
        let (group, id) = (self.context.group, block.compute_id());
        if self.tree.get_certificate(id).is_some() {
            self.tree.insert_block(id, block.clone());
        }
        let signed = Signed {
            statement: ProposalStatement { group, block: id },
            signature: proposal.signature,
        };
        if let Some(latest) = self.peers[author.index()].latest_proposal
            && latest.statement.block.view >= id.view
        {
            self.record_conflict(author, Conflict::Proposals([latest, signed]));
            return Ok(());
        }
        if author != self.context.operator {
            signed.verify(self.committees.latest(), author)?;
        }
        self.process_qc(parent_qc)?;
        if let Some(tc) = tc {
            self.check_tc_epoch(tc)?;
            self.pacemaker.process_tc(&self.committees, tc)?;
            self.enter_current_view();
            if self.pacemaker.high_tc() != Some(tc) {
                self.pacemaker.verify_tc(&self.committees, tc)?;
            }
        }
        self.peers[author.index()].latest_proposal = Some(signed);
        self.tree.insert_block(id, block.clone());
        if id.view == self.pacemaker.view() {
            self.last_proposal_at = self.now;
            self.view_state.candidates.push(Candidate {
                author,
                checks: Vec::new(),
                id,
                proposal,
                cut: None,
            });
        }
        Ok(())
    }

    /// Verifies and records a QC, unless an equivalent one is known.
    pub(super) fn process_qc(&mut self, qc: &QuorumCertificate) -> Result<(), PeerError> {
        let known = self.tree.get_certificate(qc.block()).unwrap_or(self.pacemaker.high_qc());
        if known.statement == qc.statement {
            let known = known.clone();
            self.record_qc(known);
        } else {
            self.verify_qc(qc)?;
            self.record_qc(qc.clone());
        }
        Ok(())
    }

    pub(super) fn record_qc(&mut self, qc: QuorumCertificate) {
        self.pacemaker.record_qc(&qc);
        self.tree.insert_certificate(qc);
        self.enter_current_view();
    }

    /// Votes for the first candidate that is complete. Returns whether it did.
    pub(super) fn try_vote(&mut self) -> bool {
        for mut candidate in std::mem::take(&mut self.view_state.candidates) {
            match self.check_candidate(&mut candidate) {
                Ok(Some(cut)) if self.vote_for_candidate(&candidate, &cut) => return true,
                Ok(Some(_)) => {}
                Ok(None) => self.view_state.candidates.push(candidate),
                // The leader may have extended a log before it knew that its key was retired.
                Err(PeerError::Signature(_))
                    if candidate.proposal.parent_qc.statement.epoch < self.committees.epoch() => {}
                Err(error) => self.penalize_peer(candidate.author, &error),
            }
        }
        false
    }

    /// Returns the candidate's cut once this replica holds its ancestors and all its requests.
    fn check_candidate(&mut self, candidate: &mut Candidate) -> Result<Option<Cut>, PeerError> {
        if candidate.cut.is_none() {
            let Some(parent_cut) = self.tree.compute_cut(candidate.proposal.block.parent) else {
                return Ok(None);
            };
            let cut = self.verify_extensions(candidate, parent_cut)?;
            self.record_cut_age(&cut);
            candidate.cut = Some(cut);
        }
        let is_available = |key: &RequestKey| self.chain.is_available(&self.pool, key);
        candidate.checks.retain_mut(|check| !check.availability.resume(is_available));
        self.add_voters_as_holders(candidate);
        Ok(candidate.cut.filter(|_| candidate.checks.is_empty()))
    }

    /// A leader may serve a request to one voter only. If it is invalid, that voter never logs it.
    fn add_voters_as_holders(&mut self, Candidate { author, checks, id, .. }: &mut Candidate) {
        for holder in self.context.operator.peers() {
            if !checks.is_empty()
                && self
                    .pacemaker
                    .get_vote(holder, id.view)
                    .is_some_and(|vote| vote.statement.block == *id)
                && checks.iter().all(|check| check.holder != holder)
            {
                let fetch_at = self.schedule_fetch();
                let copies = checks.iter().filter(|check| check.holder == *author).map(|check| {
                    let mut availability = check.availability.clone();
                    availability.fetch_at = fetch_at;
                    SegmentCheck { author: check.author, holder, availability }
                });
                checks.extend(Vec::from_iter(copies));
            }
        }
    }

    /// Checks that each log's author wrote the proposed segments, and lists those to fetch for.
    fn verify_extensions(
        &mut self,
        candidate: &mut Candidate,
        mut cut: Cut,
    ) -> Result<Cut, PeerError> {
        let Proposal { block, tip_signatures, .. } = &candidate.proposal;
        let fetch_at = self.schedule_proposal_fetch();
        let mut unpublished = Vec::new();
        for (author, segments) in OperatorId::ALL.into_iter().zip(&block.extensions) {
            let (tip, peer_log) =
                (&mut cut[author.index()], &self.arrival.peer_logs[author.index()]);
            let mut is_authenticated = true;
            for segment in segments {
                *tip = tip.append_segment(segment);
                let is_own =
                    author == self.context.operator && self.arrival.own_log.contains_tip(tip);
                let received = peer_log.find_tip(tip);
                is_authenticated = is_own || received.is_some();
                if author == block.author && !is_authenticated {
                    unpublished.push(segment);
                }
                if !is_own && !received.is_some_and(AvailabilityCheck::is_complete) {
                    let availability = AvailabilityCheck::new(segment.clone(), fetch_at);
                    candidate.checks.push(SegmentCheck {
                        author,
                        holder: block.author,
                        availability,
                    });
                }
            }
            if !is_authenticated {
                let signature = tip_signatures[author.index()]
                    .ok_or(PeerError::Malformed("proposal extends a log without its signature"))?;
                let statement = TipStatement { group: self.context.group, tip: *tip };
                self.committees.latest().verify_signature(author, &statement, &signature)?;
            }
        }
        for segment in unpublished {
            self.check_log_quota(block.author, segment);
        }
        Ok(cut)
    }

    fn vote_for_candidate(&mut self, candidate: &Candidate, cut: &Cut) -> bool {
        if candidate.id.view <= self.recovery.last_skipped_view {
            return false;
        }
        let statement = VoteStatement {
            epoch: self.committees.epoch(),
            group: self.context.group,
            block: candidate.id,
            parent: candidate.proposal.block.parent,
            excluded: select_excluded(cut),
        };
        if let Err(error) = self.safety.record_vote(&statement, candidate.proposal.tc.as_ref()) {
            tracing::debug!(group = %self.context.group, %error, "not voting");
            return false;
        }
        let vote = Signed { statement, signature: self.context.sign(&statement) };
        self.publish_when_durable(OrderingMessage::Vote(vote), candidate.id);
        true
    }

    pub(super) fn handle_vote(
        &mut self,
        voter: OperatorId,
        vote: Signed<VoteStatement>,
    ) -> Result<(), PeerError> {
        if vote.statement.group != self.context.group {
            return Err(ConsensusError::WrongGroup(vote.statement.group).into());
        }
        let view = vote.statement.block.view;
        if let Some(first) = self.pacemaker.get_vote(voter, view) {
            self.record_conflict(voter, Conflict::Votes([first, vote]));
            return Ok(());
        }
        let latest = &mut self.peers[voter.index()].latest_statements.vote;
        if latest.is_none_or(|latest| latest.statement.block.view < view) {
            *latest = Some(vote);
        }
        if let Some(qc) = self.pacemaker.add_vote(&self.committees, voter, vote) {
            self.record_qc(qc);
            self.schedule_qc_forwarding();
        }
        Ok(())
    }

    /// Keeps the conflict as evidence if it is real and the first of its kind by `operator`.
    pub(super) fn record_conflict(&mut self, operator: OperatorId, conflict: Conflict) {
        let kind = std::mem::discriminant(&conflict);
        let evidence = Evidence { operator, conflict };
        match evidence.verify(self.committees.latest()) {
            Err(EvidenceError::NoConflict) => {}
            Err(EvidenceError::Signature(error)) => self.penalize_peer(operator, &error.into()),
            Ok(()) => {
                self.penalize_peer(operator, &PeerError::Malformed("equivocation"));
                let mut known = self.evidence.iter().filter(|known| known.operator == operator);
                // Evidence against a former key of the seat does not verify, and so does not count.
                if known.all(|known| {
                    std::mem::discriminant(&known.conflict) != kind
                        || known.verify(self.committees.latest()).is_err()
                }) {
                    self.evidence.push(evidence);
                }
            }
        }
    }
}
