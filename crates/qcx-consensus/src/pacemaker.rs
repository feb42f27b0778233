//! Tracks the highest certificates, and so the current view, and forms new ones from shares.
//!
//! Shares are verified only when they complete a certificate, and certificates only when they are
//! higher than the known ones. So a peer cannot make a replica verify signatures at will.

use crate::*;
use qcx_protocol::committee::OperatorSignature;
use qcx_protocol::{Committee, CommitteeChain, GroupId, OPERATOR_COUNT, OperatorId, QUORUM};
use serde::{Deserialize, Serialize};

/// Number of consecutive views for which each operator's vote is kept.
const VOTE_WINDOW: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificates {
    pub high_qc: QuorumCertificate,
    /// The highest QC that commits a block.
    pub commit_qc: QuorumCertificate,
    /// Present only if it is higher than `high_qc`.
    pub high_tc: Option<TimeoutCertificate>,
}

impl Certificates {
    pub fn genesis(group: GroupId) -> Self {
        let high_qc = QuorumCertificate::genesis(group);
        Self { commit_qc: high_qc.clone(), high_qc, high_tc: None }
    }
}

#[derive(Debug)]
pub struct Pacemaker {
    group: GroupId,
    operator: OperatorId,
    certificates: Certificates,
    votes: [[Option<Signed<VoteStatement>>; OPERATOR_COUNT]; VOTE_WINDOW],
    timeouts: [Option<Signed<TimeoutStatement>>; OPERATOR_COUNT],
}

/// Returns a quorum of valid shares that satisfy `is_match`, and removes invalid ones.
fn collect_quorum<S: qcx_protocol::signature::Statement + Copy>(
    shares: &mut [Option<Signed<S>>; OPERATOR_COUNT],
    committee: &Committee,
    own_operator: OperatorId,
    is_match: impl Fn(&S) -> bool,
) -> Option<Vec<(OperatorId, Signed<S>)>> {
    let mut matching: Vec<_> = (OperatorId::ALL.into_iter().zip(*shares))
        .filter_map(|(operator, share)| Some((operator, share?)))
        .filter(|(_, share)| is_match(&share.statement))
        .collect();
    if matching.len() < QUORUM {
        return None;
    }
    matching.retain(|&(operator, share)| {
        let is_valid = operator == own_operator || share.verify(committee, operator).is_ok();
        if !is_valid {
            shares[operator.index()] = None;
        }
        is_valid
    });
    (matching.len() >= QUORUM).then_some(matching)
}

impl Pacemaker {
    pub fn new(group: GroupId, operator: OperatorId, certificates: Certificates) -> Self {
        Self {
            group,
            operator,
            certificates,
            votes: Default::default(),
            timeouts: Default::default(),
        }
    }

    pub fn certificates(&self) -> &Certificates {
        &self.certificates
    }

    pub fn high_qc(&self) -> &QuorumCertificate {
        &self.certificates.high_qc
    }

    pub fn high_tc(&self) -> Option<&TimeoutCertificate> {
        self.certificates.high_tc.as_ref()
    }

    pub fn view(&self) -> View {
        self.high_tc().map_or(self.high_qc().view(), |tc| tc.view) + 1
    }

    pub fn leader(&self) -> OperatorId {
        select_leader(self.view(), &self.high_qc().statement)
    }

    /// The highest block known to be committed.
    pub fn commit_target(&self) -> BlockId {
        self.certificates.commit_qc.statement.get_committed_block().unwrap_or(BlockId::GENESIS)
    }

    /// Records a verified QC.
    pub fn record_qc(&mut self, qc: &QuorumCertificate) {
        let certificates = &mut self.certificates;
        if qc.view() > certificates.commit_qc.view() && qc.statement.get_committed_block().is_some()
        {
            certificates.commit_qc = qc.clone();
        }
        if qc.view() > certificates.high_qc.view() {
            certificates.high_qc = qc.clone();
            certificates.high_tc.take_if(|tc| tc.view <= qc.view());
        }
    }

    /// Verifies and records a peer's TC, after the QC that came with it.
    pub fn process_tc(
        &mut self,
        committees: &CommitteeChain,
        tc: &TimeoutCertificate,
    ) -> Result<(), ConsensusError> {
        if tc.view < self.view() {
            return Ok(());
        }
        if tc.max_high_qc_view() > self.high_qc().view() {
            return Err(ConsensusError::UnjustifiedTimeout(tc.view));
        }
        self.verify_tc(committees, tc)?;
        self.certificates.high_tc = Some(tc.clone());
        Ok(())
    }

    pub fn verify_tc(
        &self,
        committees: &CommitteeChain,
        tc: &TimeoutCertificate,
    ) -> Result<(), ConsensusError> {
        let high_qc = self.high_qc();
        let min_epoch = if tc.view >= high_qc.view() { high_qc.statement.epoch } else { 0 };
        tc.verify(committees, self.group, min_epoch)
    }

    /// Forgets the votes and the timeout of a seat's previous key.
    pub fn remove_shares(&mut self, seat: OperatorId) {
        self.votes.iter_mut().for_each(|shares| shares[seat.index()] = None);
        self.timeouts[seat.index()] = None;
    }

    pub fn get_vote(&self, voter: OperatorId, view: View) -> Option<Signed<VoteStatement>> {
        let vote = self.votes[view as usize % VOTE_WINDOW][voter.index()];
        vote.filter(|vote| vote.statement.block.view == view)
    }

    pub fn insert_vote(&mut self, voter: OperatorId, vote: Signed<VoteStatement>) {
        let view = vote.statement.block.view;
        let slot = &mut self.votes[view as usize % VOTE_WINDOW][voter.index()];
        if slot.is_none_or(|stored| stored.statement.block.view <= view) {
            *slot = Some(vote);
        }
    }

    /// Verifies the stored votes for `statement`, if there is a quorum of them.
    pub fn form_qc(
        &mut self,
        committees: &CommitteeChain,
        statement: VoteStatement,
    ) -> Option<QuorumCertificate> {
        let shares = &mut self.votes[statement.block.view as usize % VOTE_WINDOW];
        let committee = committees.get_committee(statement.epoch).ok()?;
        let quorum = collect_quorum(shares, committee, self.operator, |other| *other == statement)?;
        let signatures = (quorum.into_iter())
            .map(|(operator, share)| OperatorSignature { operator, signature: share.signature });
        Some(QuorumCertificate { statement, signatures: signatures.collect() })
    }

    /// Stores a timeout of the current view, after its certificates, and forms a TC if possible.
    pub fn add_timeout(
        &mut self,
        committees: &CommitteeChain,
        sender: OperatorId,
        timeout: Signed<TimeoutStatement>,
    ) -> Result<(), ConsensusError> {
        let TimeoutStatement { group, view, high_qc_view, .. } = timeout.statement;
        if group != self.group {
            return Err(ConsensusError::WrongGroup(group));
        }
        if view > self.view() || high_qc_view > self.high_qc().view() {
            return Err(ConsensusError::UnjustifiedTimeout(view));
        }
        if view < self.view() {
            return Ok(());
        }
        self.timeouts[sender.index()] = Some(timeout);
        let committee = committees.latest();
        let is_match =
            |other: &TimeoutStatement| other.view == view && other.epoch <= committee.epoch;
        if let Some(quorum) = collect_quorum(&mut self.timeouts, committee, self.operator, is_match)
        {
            let shares = quorum.into_iter().map(|(operator, Signed { statement, signature })| {
                let TimeoutStatement { epoch, high_qc_view, .. } = statement;
                TimeoutShare { operator, epoch, high_qc_view, signature }
            });
            self.certificates.high_tc = Some(TimeoutCertificate { view, shares: shares.collect() });
        }
        Ok(())
    }

    /// The operators that have timed out in the current view.
    pub fn list_timed_out(&self) -> impl Iterator<Item = OperatorId> {
        OperatorId::ALL.into_iter().filter(|operator| {
            self.timeouts[operator.index()].is_some_and(|share| share.statement.view == self.view())
        })
    }
}
