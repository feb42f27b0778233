//! Optimistic proposals: the next leader proposes as soon as it has voted for the parent.
//!
//! A recipient holds such a proposal until it has the parent's QC, and then treats it as if it had
//! just arrived with that QC. So the voting and commit rules are unchanged, and a block is proposed
//! after each one-way delay instead of after two.

use super::{Consensus, Environment, PeerHealth};
use qcx_consensus::QuorumCertificate;
use qcx_protocol::OperatorId;
use std::time::Duration;

impl Consensus {
    /// The unsigned QC that this replica's vote in the current view is expected to complete.
    pub(super) fn find_expected_qc(
        &self,
        env: &Environment,
        health: &PeerHealth,
    ) -> Option<QuorumCertificate> {
        let statement = self.pacemaker.get_vote(env.operator, self.pacemaker.view())?.statement;
        let min_round_trip = Duration::from_micros(env.config.min_optimistic_round_trip_us);
        // If the parent fails, the proposal's view fails too.
        let is_view_healthy = self.count_failed_views() <= 1
            && self.view_state.timed_out_at.is_none()
            && self.pacemaker.high_qc().statement.epoch == env.committees().epoch();
        (is_view_healthy && health.get_round_trip(env) >= min_round_trip)
            .then_some(QuorumCertificate { statement, signatures: Vec::new() })
    }

    /// Accepts the optimistic proposals whose parents have been certified.
    pub fn resume_optimistic_proposals(&mut self) {
        for author in OperatorId::ALL {
            let slot = &mut self.optimistic_candidates[author.index()];
            let certified = slot.take_if(|candidate| {
                let expected = &mut candidate.proposal.parent_qc;
                (self.tree.get_certificate(expected.block()))
                    .filter(|qc| qc.statement == expected.statement)
                    .inspect(|qc| expected.clone_from(qc))
                    .is_some()
            });
            slot.take_if(|candidate| candidate.id.view <= self.tree.root().view);
            if let Some(candidate) = certified {
                self.accept_candidate(candidate);
            }
        }
    }

    /// Whether the current leader has spent its one proposal on a parent whose view failed.
    pub(super) fn is_proposal_orphaned(&self) -> bool {
        let candidate = self.optimistic_candidates[self.pacemaker.leader().index()].as_ref();
        self.pacemaker.high_tc().is_some()
            && candidate.is_some_and(|candidate| candidate.id.view == self.pacemaker.view())
    }
}
