//! Verifies and records QCs and TCs, and follows them into new views.

use super::{Consensus, Environment, PeerHealth, ViewState};
use crate::ordering::message::PeerError;
use qcx_consensus::{BlockId, Certificates, QuorumCertificate, TimeoutCertificate};

impl Consensus {
    pub(super) fn process_certificates(
        &mut self,
        env: &Environment,
        health: &mut PeerHealth,
        received: &Certificates,
    ) -> Result<(), PeerError> {
        self.process_high_qc(env, health, &received.high_qc)?;
        if received.commit_qc.statement.get_committed_block() > Some(self.pacemaker.commit_target())
        {
            self.process_qc(env, health, &received.commit_qc)?;
        }
        received.high_tc.as_ref().map_or(Ok(()), |tc| self.process_tc(env, health, tc))
    }

    /// Whether the QC of `block` is higher than all known ones, or an optimistic proposal lacks it.
    pub(super) fn is_qc_needed(&self, block: BlockId) -> bool {
        let mut candidates = self.optimistic_candidates.iter().flatten();
        block.view > self.pacemaker.high_qc().view()
            || (self.tree.get_certificate(block).is_none()
                && candidates.any(|candidate| candidate.proposal.block.parent == block))
    }

    /// Verifies and records a QC if it is needed.
    pub fn process_high_qc(
        &mut self,
        env: &Environment,
        health: &mut PeerHealth,
        qc: &QuorumCertificate,
    ) -> Result<(), PeerError> {
        if self.is_qc_needed(qc.block()) {
            self.process_qc(env, health, qc)?;
        }
        Ok(())
    }

    /// Verifies and records a QC, unless an equivalent one is known.
    pub fn process_qc(
        &mut self,
        env: &Environment,
        health: &mut PeerHealth,
        qc: &QuorumCertificate,
    ) -> Result<(), PeerError> {
        let Certificates { high_qc, commit_qc, .. } = self.pacemaker.certificates();
        let mut verified = self.tree.get_certificate(qc.block()).unwrap_or(high_qc);
        if verified.statement != qc.statement {
            let root_qc = self.tree.get_certificate(self.tree.root());
            let known_qcs = [high_qc, commit_qc].into_iter().chain(root_qc);
            self.safety.verify_qc(env.committees(), qc, known_qcs)?;
            verified = qc;
        }
        self.record_verified_qc(env, health, verified.clone());
        Ok(())
    }

    /// Records a QC that this replica has verified, formed or read from its own history.
    pub fn record_verified_qc(
        &mut self,
        env: &Environment,
        health: &mut PeerHealth,
        qc: QuorumCertificate,
    ) {
        self.pacemaker.record_qc(&qc);
        self.tree.insert_certificate(qc);
        self.enter_current_view(env, health);
    }

    pub(super) fn process_tc(
        &mut self,
        env: &Environment,
        health: &mut PeerHealth,
        tc: &TimeoutCertificate,
    ) -> Result<(), PeerError> {
        self.safety.check_tc_epoch(env.committees(), tc, self.pacemaker.view())?;
        self.pacemaker.process_tc(env.committees(), tc)?;
        self.enter_current_view(env, health);
        Ok(())
    }

    /// Follows the pacemaker into a new view, and scores the leader of the finished one.
    pub(super) fn enter_current_view(&mut self, env: &Environment, health: &mut PeerHealth) {
        let (view, leader) = (self.pacemaker.view(), Some(self.pacemaker.leader()));
        if view == self.view_state.view {
            self.view_state.leader = leader;
            return;
        }
        let new_state = ViewState { view, leader, ..ViewState::default() };
        let finished = std::mem::replace(&mut self.view_state, new_state);
        assert!(view > finished.view, "view {view} follows view {}", finished.view);
        let has_failed = self.pacemaker.high_tc().is_some();
        self.view_state.has_leader_failed =
            has_failed && finished.view + 1 == view && finished.leader == leader;
        self.view_timeout_count += u64::from(has_failed);
        self.update_network_delay(health, &finished, env.now);
        if let (Some(leader), Some(started_at)) = (finished.leader, finished.timer_started_at)
            && finished.view + 1 == view
            && !(has_failed && finished.is_failure_charged)
        {
            let max_delay =
                2 * self.get_fetch_timeout(health).max(self.get_base_timeout(env, health));
            let delay = (env.now - started_at + finished.cut_age).min(max_delay);
            health.record_view(leader, finished.view, delay, has_failed, env.now);
        }
    }
}
