//! The view timer. It runs only while this replica expects a block.

use super::{Consensus, Dependencies, Environment, PeerHealth};
use crate::ordering::safety_rules::TimeoutAction;
use qcx_protocol::WEAK_QUORUM;
use std::time::Duration;

const TIMEOUT_RETRANSMIT_INTERVAL: Duration = Duration::from_millis(100);

impl Consensus {
    pub fn poll_view_timer(&mut self, dependencies: &mut Dependencies) {
        assert_eq!(self.view_state.view, self.pacemaker.view(), "the current view was not entered");
        if let Some(timed_out_at) = self.view_state.timed_out_at {
            if dependencies.env.poll_deadline(timed_out_at + TIMEOUT_RETRANSMIT_INTERVAL) {
                self.time_out_view(dependencies);
            }
            return;
        }
        if !self.is_block_expected(dependencies) {
            self.view_state.timer_started_at = None;
            return;
        }
        let Dependencies { env, health, .. } = dependencies;
        let started_at = *self.view_state.timer_started_at.get_or_insert(env.now);
        let deadline = started_at
            + self.get_view_timeout(env, health)
            + env.pacing.interval().unwrap_or_default();
        if env.poll_deadline(deadline) {
            health[self.pacemaker.leader()].suspect_if_silent(started_at, env.now);
            self.time_out_view(dependencies);
        } else if self.is_view_abandoned(env, health) {
            self.view_state.is_failure_charged =
                health[self.pacemaker.leader()].is_suspected() || self.is_proposal_orphaned();
            self.time_out_view(dependencies);
        }
    }

    fn is_block_expected(
        &mut self,
        Dependencies { env, health, logs, sequencer, .. }: &Dependencies,
    ) -> bool {
        let certified_tip = self.find_certified_cut().map(|cut| cut[env.operator.index()]);
        certified_tip.is_some_and(|tip| logs.own_log().get_successor_time(&tip).is_some())
            || self.safety.state().last_voted_view() == self.pacemaker.view()
            || self.has_uncommitted_segments(sequencer)
            || self.is_view_requested(env, health)
    }

    /// Whether waiting for the timer is pointless.
    fn is_view_abandoned(&self, env: &Environment, health: &PeerHealth) -> bool {
        let (view, leader) = (self.pacemaker.view(), self.pacemaker.leader());
        if self.pacemaker.list_timed_out().count() >= WEAK_QUORUM
            || self.is_quorum_lost(env, health)
            || self.view_state.has_leader_failed
            || self.view_state.has_refused_block
            || self.is_proposal_orphaned()
            || health[leader].is_ignored(env.now)
        {
            return true;
        }
        let latest_proposal = self.latest_proposals[leader.index()];
        if latest_proposal.is_some_and(|proposal| proposal.statement.block.view == view) {
            return false;
        }
        if leader == env.operator {
            return self.safety.may_have_proposed(view);
        }
        !health[leader].is_responsive(env.now)
            || self.pacemaker.list_timed_out().any(|operator| operator == leader)
    }

    /// Whether one peer has timed out without a vote, and another is down.
    fn is_quorum_lost(&self, env: &Environment, health: &PeerHealth) -> bool {
        let lacks_vote = |peer: &_| self.pacemaker.get_vote(*peer, self.pacemaker.view()).is_none();
        self.pacemaker.list_timed_out().filter(lacks_vote).any(|timed_out| {
            let mut peers = env.operator.peers().into_iter().filter(lacks_vote);
            peers.any(|peer| peer != timed_out && !health[peer].is_reachable(env.now))
        })
    }

    fn time_out_view(&mut self, dependencies: &mut Dependencies) {
        let Dependencies { env, health, logs, .. } = dependencies;
        self.view_state.timed_out_at = Some(env.now);
        self.view_state.first_timed_out_at.get_or_insert(env.now);
        env.schedule_poll(env.now + TIMEOUT_RETRANSMIT_INTERVAL);
        match self.safety.record_timeout(&self.pacemaker, env.committees().epoch()) {
            Ok(TimeoutAction::Retransmit(message)) => env.broadcast_message(message),
            Ok(TimeoutAction::Persist(header)) => {
                logs.flush_own_log(env, health);
                self.write_record(dependencies, header, self.pacemaker.high_qc().block());
            }
            Err(error) => tracing::warn!(group = %env.group, %error, "cannot time out"),
        }
    }
}
