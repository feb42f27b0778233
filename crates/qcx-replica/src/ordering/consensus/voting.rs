//! The voter's side of a view: checks a proposal's segments and requests, and then votes.

use super::{BodyCheck, Candidate, Consensus, ConsensusEvent, Dependencies};
use crate::ordering::Proposal;
use crate::ordering::message::PeerError;
use qcx_consensus::{VoteStatement, select_excluded};
use qcx_protocol::coverage::RarePath;
use qcx_protocol::{CommitteeChain, OperatorId};
use qcx_sequencer::{AvailabilityCheck, Cut, Preview, RequestKey, Segment, TipStatement};
use std::cell::OnceCell;
use std::time::Duration;

/// A retired key's committed watermark would count towards the horizon until its successor has a
/// segment. So the first block after the change must extend that log: with the successor's segments,
/// or else with the retirement segment. Returns whether `proposal` does the latter for `seat`.
fn check_retirement(
    committees: &CommitteeChain,
    proposal: &Proposal,
    seat: OperatorId,
) -> Result<bool, PeerError> {
    let segments = &proposal.block.extensions[seat.index()];
    let has_retirement = proposal.tip_signatures[seat.index()].is_none()
        && segments.len() == 1
        && segments[0].digest() == Segment::create_retirement().digest();
    let is_valid = if committees.has_seat_changed(seat, proposal.parent_qc.statement.epoch) {
        !segments.is_empty()
    } else {
        !has_retirement
    };
    is_valid.then_some(has_retirement).ok_or(PeerError::RetirementMismatch(seat))
}

impl Consensus {
    /// Returns whether it sent an order vote for the highest QC to the write-ahead log.
    pub fn try_order_vote(&mut self, dependencies: &mut Dependencies) -> bool {
        let (env, qc) = (&*dependencies.env, self.pacemaker.high_qc());
        let block = qc.block();
        let is_useful = env.config.order_votes
            && qc.statement.epoch == env.committees().epoch()
            && (self.tree.get_block(block)).is_some_and(|stored| {
                !stored.block.is_empty() || dependencies.sequencer.is_awaiting_block()
            });
        if is_useful && let Ok(header) = self.safety.record_order_vote(qc, self.pacemaker.view()) {
            self.write_record(dependencies, header, block);
            self.events.push_back(ConsensusEvent::OrderVoteRecorded(block));
            return true;
        }
        false
    }

    /// Votes for the first candidate that is complete. Returns whether it did.
    pub fn try_vote(&mut self, dependencies: &mut Dependencies) -> bool {
        for mut candidate in std::mem::take(&mut self.view_state.candidates) {
            let (author, parent_epoch) =
                (candidate.proposal.block.author, candidate.proposal.parent_qc.statement.epoch);
            match self.resume_candidate_checks(dependencies, &mut candidate) {
                Ok(Some(_)) if self.refuse_late_block(dependencies, &candidate) => {}
                Ok(Some(cut)) if self.vote_for_candidate(dependencies, &candidate, &cut) => {
                    return true;
                }
                Ok(Some(_)) => {}
                Ok(None) => self.view_state.candidates.push(candidate),
                // The leader may have extended a log before it knew that its key was retired.
                Err(PeerError::Signature(_))
                    if parent_epoch < dependencies.env.committees().epoch() => {}
                Err(error) => dependencies.health.record_fault(dependencies.env, author, &error),
            }
        }
        false
    }

    /// Returns the candidate's cut once this replica holds its ancestors and all its requests.
    fn resume_candidate_checks(
        &mut self,
        dependencies: &Dependencies,
        candidate: &mut Candidate,
    ) -> Result<Option<Cut>, PeerError> {
        if candidate.cut.is_none() {
            // The author may know a committee change that this replica is about to learn.
            if !candidate.proposal.block.segments().all(|it| dependencies.env.accepts_segment(it)) {
                return Ok(None);
            }
            let Some(parent_cut) = self.tree.compute_cut(candidate.proposal.block.parent) else {
                return Ok(None);
            };
            let cut = self.verify_extensions(dependencies, candidate, parent_cut)?;
            self.view_state.cut_age = self.compute_cut_age(dependencies, candidate, &cut);
            candidate.cut = Some(cut);
        }
        let Dependencies { env, store, logs, sequencer, .. } = dependencies;
        let Candidate { proposal, checks, .. } = &mut *candidate;
        let parent_horizon = OnceCell::new();
        let compute_horizon = || {
            let preview = self.tree.preview_block(sequencer, proposal.block.parent);
            preview.map_or(sequencer.horizon(), Preview::horizon)
        };
        // Peers that have committed the parent have discarded the requests that it expires.
        let is_available = |key: &RequestKey| {
            store.is_available(sequencer, key) || {
                let is_expired = key.expires_at < env.now + logs.clock_offset()
                    && key.expires_at < *parent_horizon.get_or_init(compute_horizon);
                RarePath::VoterSkipsExpiredRequest.record_if(is_expired);
                is_expired
            }
        };
        checks.retain_mut(|check| !check.availability.resume(is_available));
        self.add_voters_as_holders(dependencies, candidate);
        Ok(candidate.cut.filter(|_| candidate.checks.is_empty()))
    }

    fn compute_cut_age(
        &self,
        Dependencies { env, health, logs, .. }: &Dependencies,
        candidate: &Candidate,
        cut: &Cut,
    ) -> Duration {
        let sealed_at = logs.own_log().get_successor_time(&cut[env.operator.index()]);
        let Some(sealed_at) = sealed_at else { return Duration::ZERO };
        // A client can make any leader fetch, by sending its requests only to the other replicas.
        let has_fetched = health[self.pacemaker.leader()].was_served_since(sealed_at);
        let fetch_time =
            health.reputation().get_typical_delay().filter(|_| has_fetched).unwrap_or_default() / 2;
        // The previous leader decides whether a proposal can be optimistic, so both kinds must score
        // alike. The transit of an optimistic one precedes its view.
        // A view takes at least one transit, and shows a faster network before the next probe does.
        let max_time = health.reputation().latest_certified_delay().unwrap_or(Duration::MAX);
        let transit_time =
            (health.get_round_trip(env) / 2).min(max_time) * u32::from(candidate.is_optimistic);
        candidate.received_at - (sealed_at + fetch_time) + transit_time
    }

    /// A leader may serve a request to one voter only. If it is invalid, that voter never logs it.
    fn add_voters_as_holders(
        &mut self,
        Dependencies { env, health, .. }: &Dependencies,
        Candidate { id, proposal, checks, .. }: &mut Candidate,
    ) {
        for holder in env.operator.peers() {
            if !checks.is_empty()
                && (self.pacemaker.get_vote(holder, id.view))
                    .is_some_and(|vote| vote.statement.block == *id)
                && checks.iter().all(|check| check.holder != holder)
            {
                let fetch_at = env.now + health.get_relay_delay(env);
                self.events.push_back(ConsensusEvent::NeedBodies { fetch_at });
                let originals = checks.iter().filter(|check| check.holder == proposal.block.author);
                let copies = originals.map(|check| {
                    let mut availability = check.availability.clone();
                    availability.fetch_at = fetch_at;
                    BodyCheck { author: check.author, holder, availability }
                });
                checks.extend(Vec::from_iter(copies));
            }
        }
    }

    /// Checks that each log's author wrote the proposed segments, and lists those to fetch for.
    fn verify_extensions(
        &mut self,
        Dependencies { env, health, store, logs, sequencer }: &Dependencies,
        Candidate { proposal, checks, .. }: &mut Candidate,
        mut cut: Cut,
    ) -> Result<Cut, PeerError> {
        let Proposal { block, tip_signatures, .. } = &*proposal;
        // The requests have already had time to reach the leader.
        let fetch_at = env.now + health.get_relay_delay(env) / 4;
        let mut uncharged = Vec::new();
        for (author, segments) in OperatorId::ALL.into_iter().zip(&block.extensions) {
            let tip = &mut cut[author.index()];
            if check_retirement(env.committees(), proposal, author)? {
                *tip = tip.append_segment(&segments[0]);
                continue;
            }
            let mut is_authenticated = true;
            for segment in segments {
                *tip = tip.append_segment(segment);
                let is_own = author == env.operator && logs.own_log().contains_tip(tip);
                let received = logs.get_peer_log(author).find_tip(tip);
                is_authenticated = is_own || received.is_some();
                if author == block.author && !is_authenticated {
                    uncharged.push(ConsensusEvent::UnchargedSegment {
                        author,
                        segment: segment.clone(),
                    });
                }
                if !is_own && !received.is_some_and(AvailabilityCheck::is_complete) {
                    let mut availability = received
                        .cloned()
                        .unwrap_or_else(|| AvailabilityCheck::new(segment.clone(), fetch_at));
                    if !availability.resume(|key| store.is_available(sequencer, key)) {
                        availability.fetch_at = fetch_at;
                        checks.push(BodyCheck { author, holder: block.author, availability });
                    }
                }
            }
            if !is_authenticated {
                let signature = tip_signatures[author.index()]
                    .ok_or(PeerError::Malformed("proposal extends a log without its signature"))?;
                let statement = TipStatement { group: env.group, tip: *tip };
                env.committees().latest().verify_signature(author, &statement, &signature)?;
            }
        }
        self.events.extend(uncharged);
        if !checks.is_empty() {
            self.events.push_back(ConsensusEvent::NeedBodies { fetch_at });
        }
        Ok(cut)
    }

    fn vote_for_candidate(
        &mut self,
        dependencies: &mut Dependencies,
        candidate: &Candidate,
        cut: &Cut,
    ) -> bool {
        assert_eq!(candidate.id.view, self.pacemaker.view(), "a candidate outlived its view");
        let vote = VoteStatement {
            epoch: dependencies.env.committees().epoch(),
            group: dependencies.env.group,
            block: candidate.id,
            parent: candidate.proposal.block.parent,
            excluded: select_excluded(cut),
        };
        match self.safety.record_vote(vote, candidate.proposal.tc.as_ref()) {
            Ok(header) => {
                self.write_record(dependencies, header, candidate.id);
                // Any further work could make this view time out too.
                if candidate.proposal.tc.is_none() {
                    self.events.push_back(ConsensusEvent::VoteRecorded(candidate.id));
                }
                true
            }
            Err(error) => {
                tracing::debug!(group = %vote.group, %error, "not voting");
                false
            }
        }
    }
}
