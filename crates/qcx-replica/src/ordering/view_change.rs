//! View timers and timeouts. A timer runs only while this replica expects a block.

use super::message::PeerError;
use super::voting::Candidate;
use super::{Ordering, OrderingMessage};
use qcx_consensus::{Certificates, Signed, TimeoutStatement, View};
use qcx_protocol::{OPERATOR_COUNT, OperatorId, Timestamp, WEAK_QUORUM};
use qcx_sequencer::Cut;
use std::time::Duration;

const INITIAL_TIMEOUT: Duration = Duration::from_millis(200);
/// Backoff stops here, so that a healed partition recovers quickly however long it lasted.
const MAX_BACKOFF_TIMEOUT: Duration = Duration::from_millis(400);
const MAX_BASE_TIMEOUT: Duration = Duration::from_millis(700);
/// A fetch can carry megabytes, and a premature retry doubles them.
const MIN_FETCH_TIMEOUT: Duration = Duration::from_millis(40);
/// In typical leader delays. A request takes about as many, so a stall at most doubles its latency.
const VIEW_TIMEOUT_FACTOR: u32 = 3;
const FETCH_TIMEOUT_FACTOR: u32 = 4;
const TIMEOUT_RETRANSMIT_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct ViewState {
    pub candidates: Vec<Candidate>,
    pub propose_at: Option<Timestamp>,
    pub forward_qc_at: Option<Timestamp>,
    view: View,
    leader: Option<OperatorId>,
    /// The fallback to round-robin chose the leader whose view has just failed.
    has_leader_failed: bool,
    /// The view was abandoned for a silence that an earlier view has already charged to its leader.
    is_leader_suspected: bool,
    timer_started_at: Option<Timestamp>,
    /// How long this replica's oldest segment outside the proposed cut had been published.
    cut_age: Duration,
    timed_out_at: Option<Timestamp>,
}

impl Ordering {
    /// Follows the pacemaker into a new view, and scores the leader of the finished one.
    pub(super) fn enter_current_view(&mut self) {
        let (view, leader) = (self.pacemaker.view(), Some(self.pacemaker.leader()));
        if view == self.view_state.view {
            self.view_state.leader = leader;
            return;
        }
        let new_state = ViewState { view, leader, ..ViewState::default() };
        let finished = std::mem::replace(&mut self.view_state, new_state);
        let has_failed = self.pacemaker.high_tc().is_some();
        self.view_state.has_leader_failed =
            has_failed && finished.view + 1 == view && finished.leader == leader;
        self.reporting.view_timeout_count += u64::from(has_failed);
        if let (Some(leader), Some(started_at)) = (finished.leader, finished.timer_started_at)
            && finished.view + 1 == view
            && !(has_failed && finished.is_leader_suspected)
        {
            let max_delay = 2 * self.get_fetch_timeout().max(self.get_base_timeout());
            let delay = (self.now - started_at + finished.cut_age).min(max_delay);
            self.reputation.record_view(leader, finished.view, delay, has_failed, self.now);
        }
    }

    pub(super) fn record_cut_age(&mut self, cut: &Cut) {
        let sealed_at =
            self.arrival.own_log.get_successor_time(&cut[self.context.operator.index()]);
        let Some(sealed_at) = sealed_at else { return self.view_state.cut_age = Duration::ZERO };
        // A client can make any leader fetch, by sending its requests only to the other replicas.
        let has_fetched = self.peers[self.pacemaker.leader().index()].was_served_since(sealed_at);
        let fetch_time =
            self.reputation.get_typical_delay().filter(|_| has_fetched).unwrap_or_default() / 2;
        self.view_state.cut_age = self.now - (sealed_at + fetch_time);
    }

    /// The view timeout before backoff.
    pub(super) fn get_base_timeout(&self) -> Duration {
        let min_timeout = Duration::from_millis(self.config.min_view_timeout_ms);
        self.scale_typical_delay(VIEW_TIMEOUT_FACTOR).max(min_timeout)
    }

    pub(super) fn get_fetch_timeout(&self) -> Duration {
        self.scale_typical_delay(FETCH_TIMEOUT_FACTOR).max(MIN_FETCH_TIMEOUT)
    }

    fn scale_typical_delay(&self, factor: u32) -> Duration {
        let adaptive =
            self.reputation.get_typical_delay().map_or(INITIAL_TIMEOUT, |delay| factor * delay);
        // An outage inflates the averages for many views, and a liar would use the whole timeout in
        // each of its own. So one fast view limits the timeout, until every leader has failed again.
        let has_rotation_failed = self.count_failed_views() >= OPERATOR_COUNT as View;
        let latest_delay =
            self.reputation.latest_certified_delay().filter(|_| !has_rotation_failed);
        let limit = latest_delay
            .map_or(MAX_BASE_TIMEOUT, |delay| (4 * delay).clamp(INITIAL_TIMEOUT, MAX_BASE_TIMEOUT));
        adaptive.min(limit)
    }

    fn count_failed_views(&self) -> View {
        self.pacemaker.view() - self.pacemaker.high_qc().view() - 1
    }

    fn get_view_timeout(&self) -> Duration {
        let base = self.get_base_timeout();
        (base * (1 << self.count_failed_views().min(8))).min(MAX_BACKOFF_TIMEOUT).max(base)
    }

    /// Whether a certified block with segments still needs a further view in order to commit, or
    /// to release its requests.
    pub(super) fn has_uncommitted_segments(&self) -> bool {
        let committed_view = self.pacemaker.commit_target().view.max(self.tree.root().view);
        let mut id = self.pacemaker.high_qc().block();
        while id.view > committed_view {
            match self.tree.get_block(id) {
                Some(stored) if stored.block.is_empty() => id = stored.block.parent,
                _ => return true,
            }
        }
        self.chain.sequencer.is_awaiting_block()
    }

    /// Whether a peer that has timed out or is rejoining, or a new epoch, needs this view to end.
    pub(super) fn is_view_requested(&self) -> bool {
        let qc_view = Some(self.pacemaker.high_qc().view());
        self.pacemaker.list_timed_out().next().is_some()
            || self.peers.iter().any(|peer| peer.rejoin_view > qc_view)
            || self.get_committed_epoch() < self.committees.epoch()
    }

    fn is_block_expected(&mut self) -> bool {
        let own_index = self.context.operator.index();
        let certified_cut = self.tree.compute_cut(self.pacemaker.high_qc().block());
        let own_log = &self.arrival.own_log;
        certified_cut.is_some_and(|cut| own_log.get_successor_time(&cut[own_index]).is_some())
            || self.safety.last_voted_view() == self.pacemaker.view()
            || self.has_uncommitted_segments()
            || self.is_view_requested()
    }

    pub(super) fn poll_view_timer(&mut self) {
        if let Some(timed_out_at) = self.view_state.timed_out_at {
            if self.check_deadline(timed_out_at + TIMEOUT_RETRANSMIT_INTERVAL) {
                self.time_out_view();
            }
            return;
        }
        if !self.is_block_expected() {
            self.view_state.timer_started_at = None;
            return;
        }
        let started_at = *self.view_state.timer_started_at.get_or_insert(self.now);
        if self.check_deadline(started_at + self.get_view_timeout()) {
            self.peers[self.pacemaker.leader().index()].suspect_if_silent(started_at, self.now);
            self.time_out_view();
        } else if self.is_view_abandoned() {
            self.view_state.is_leader_suspected =
                self.peers[self.pacemaker.leader().index()].suspected_at.is_some();
            self.time_out_view();
        }
    }

    /// Whether waiting for the timer is pointless.
    fn is_view_abandoned(&self) -> bool {
        let (view, leader) = (self.pacemaker.view(), self.pacemaker.leader());
        if self.pacemaker.list_timed_out().count() >= WEAK_QUORUM
            || self.view_state.has_leader_failed
            || self.peers[leader.index()].is_muted(self.now)
        {
            return true;
        }
        let latest_proposal = self.peers[leader.index()].latest_proposal;
        if latest_proposal.is_some_and(|proposal| proposal.statement.block.view == view) {
            return false;
        }
        if leader == self.context.operator {
            return view <= self.last_proposed_view;
        }
        !self.peers[leader.index()].is_responsive(self.now)
            || self.pacemaker.list_timed_out().any(|operator| operator == leader)
    }

    fn time_out_view(&mut self) {
        self.view_state.timed_out_at = Some(self.now);
        self.check_deadline(self.now + TIMEOUT_RETRANSMIT_INTERVAL);
        let high_block = self.pacemaker.high_qc().block();
        let statement = TimeoutStatement {
            epoch: self.committees.epoch(),
            group: self.context.group,
            view: self.pacemaker.view(),
            high_qc_view: high_block.view,
        };
        if let Err(error) = self.safety.record_timeout(&statement, self.pacemaker.high_tc()) {
            return tracing::warn!(group = %self.context.group, %error, "cannot time out");
        }
        let timeout = Signed { statement, signature: self.context.sign(&statement) };
        let message =
            OrderingMessage::Timeout(timeout, Box::new(self.pacemaker.certificates().clone()));
        if self.peers[self.context.operator.index()].latest_statements.timeout == Some(timeout) {
            self.broadcast_message(message);
        } else {
            self.flush_arrival_log();
            self.publish_when_durable(message, high_block);
        }
    }

    pub(super) fn handle_timeout(
        &mut self,
        sender: OperatorId,
        timeout: Signed<TimeoutStatement>,
        certificates: &Certificates,
    ) -> Result<(), PeerError> {
        self.process_certificates(certificates)?;
        let latest = &mut self.peers[sender.index()].latest_statements.timeout;
        if latest.is_none_or(|latest| latest.statement.view <= timeout.statement.view) {
            *latest = Some(timeout);
        }
        self.pacemaker.add_timeout(&self.committees, sender, timeout)?;
        self.enter_current_view();
        Ok(())
    }

    pub(super) fn process_certificates(
        &mut self,
        received: &Certificates,
    ) -> Result<(), PeerError> {
        if received.high_qc.view() > self.pacemaker.high_qc().view() {
            self.process_qc(&received.high_qc)?;
        }
        if received.commit_qc.statement.get_committed_block() > Some(self.pacemaker.commit_target())
        {
            self.process_qc(&received.commit_qc)?;
        }
        if let Some(tc) = &received.high_tc {
            self.check_tc_epoch(tc)?;
            self.pacemaker.process_tc(&self.committees, tc)?;
            self.enter_current_view();
        }
        Ok(())
    }
}
