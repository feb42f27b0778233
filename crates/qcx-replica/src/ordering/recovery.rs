//! Decides when a started replica may vote.
//!
//! With an intact write-ahead log, it waits for two peers to show its latest statements. If one of
//! them is newer than the log, or the log is absent, the replica may have forgotten a vote and
//! rejoins: it takes the highest certified view C of all three peers and waits for a QC above
//! C + 2. A vote in view v needs a certificate of v - 1, whose honest signer holds one of v - 2, so
//! no forgotten statement is above C + 2.
//!
//! With two lost disks, no such QC can form. Every quorum includes one of the two survivors, so if
//! the operator declares them honest, C is their highest view. The replica then times out, without
//! voting or proposing, up to view C + 2.

use super::{Heartbeat, Ordering};
use crate::ReplicaInput;
use crate::execution::ExecutionInput;
use qcx_consensus::{SafetyState, View};
use qcx_protocol::{OPERATOR_COUNT, OperatorId, Timestamp, WEAK_QUORUM};
use std::time::Duration;

/// Under load the commits never stand still, so this lag counts as caught up.
const CAUGHT_UP_VIEW_LAG: View = 16;
const CAUGHT_UP_EVENT_LAG: u64 = 20_000;
/// A rejoined replica lacks the requests in flight, and its execution backlog takes its CPU time.
/// It would be a slow leader until its execution has kept up for this long.
const LEADERSHIP_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    Restarting,
    /// `rejoin_view` is C + 3, once all peers have answered.
    Rejoining {
        rejoin_view: Option<View>,
    },
    Voting,
}

pub(super) struct Recovery {
    pub phase: Phase,
    pub nonce: u64,
    /// After two lost disks, the last view in which the replica may have voted before.
    pub last_skipped_view: View,
    has_answered: [bool; OPERATOR_COUNT],
    /// Set while the replica votes but does not answer: the highest view that may have committed.
    ready_view: Option<View>,
    /// Set while a rejoined replica votes but asks not to lead.
    leads_at: Option<Timestamp>,
}

impl Recovery {
    pub fn new(nonce: u64) -> Self {
        Self {
            phase: Phase::Rejoining { rejoin_view: None },
            nonce,
            last_skipped_view: 0,
            has_answered: Default::default(),
            ready_view: None,
            leads_at: None,
        }
    }

    pub fn remove_answer(&mut self, peer: OperatorId) {
        self.has_answered[peer.index()] = false;
    }

    pub fn is_rejoining(&self) -> bool {
        matches!(self.phase, Phase::Rejoining { .. })
    }
}

impl Ordering {
    pub(super) fn is_voting(&self) -> bool {
        self.recovery.phase == Phase::Voting
    }

    pub(super) fn can_lead(&self) -> bool {
        self.is_voting() && self.recovery.leads_at.is_none()
    }

    /// Only one operator can be out of the rotation, so another one's fault ends the delay.
    fn poll_leadership_delay(&mut self) {
        let Some(leads_at) = self.recovery.leads_at else { return };
        if self.select_complaint().is_some() || self.check_deadline(leads_at) {
            (self.recovery.leads_at, self.next_heartbeat_at) = (None, self.now);
        } else if self.chain.count_events_above(self.chain.executed_height) > CAUGHT_UP_EVENT_LAG {
            self.recovery.leads_at = Some(self.now + LEADERSHIP_DELAY);
        }
    }

    /// Counts a heartbeat whose certificates have been processed.
    pub(super) fn record_recovery_answer(&mut self, peer: OperatorId, heartbeat: &Heartbeat) {
        // A peer that has lost its own disk cannot say what was certified.
        if heartbeat.recipient_nonce != Some(self.recovery.nonce)
            || heartbeat.rejoin_view.is_some()
            || std::mem::replace(&mut self.recovery.has_answered[peer.index()], true)
        {
            return;
        }
        let (committee, operator, group) =
            (self.committees.latest(), self.context.operator, self.context.group);
        let is_forgotten =
            |signed_group, view| signed_group == group && view > self.safety.last_voted_view();
        let statements = &heartbeat.recipient_statements;
        let has_forgotten_vote = statements.vote.is_some_and(|vote| {
            is_forgotten(vote.statement.group, vote.statement.block.view)
                && vote.verify(committee, operator).is_ok()
        });
        let has_forgotten_timeout = statements.timeout.is_some_and(|timeout| {
            is_forgotten(timeout.statement.group, timeout.statement.view)
                && timeout.verify(committee, operator).is_ok()
        });
        if (has_forgotten_vote || has_forgotten_timeout) && !self.recovery.is_rejoining() {
            tracing::warn!(%group, %peer, "the write-ahead log was rolled back; rejoining");
            self.recovery.phase = Phase::Rejoining { rejoin_view: None };
            self.recovery.ready_view = None;
            self.persistence.discard_messages();
            self.deliver_input(ReplicaInput::Execution(ExecutionInput::SetReady(false)));
            self.append_log_record(self.tree.root());
        }
    }

    /// Whether exactly the peers other than `lost_peer` have answered.
    fn trusts_survivors(&self) -> bool {
        self.config.lost_peer.is_some_and(|lost_peer| {
            let mut peers = self.context.operator.peers().into_iter();
            peers.all(|peer| self.recovery.has_answered[peer.index()] == (peer != lost_peer))
        })
    }

    pub(super) fn poll_recovery(&mut self) {
        let answer_count =
            self.recovery.has_answered.iter().filter(|&&has_answered| has_answered).count();
        let high_block = self.pacemaker.high_qc().block();
        let trusts_survivors = self.trusts_survivors();
        let is_safe = match &mut self.recovery.phase {
            Phase::Voting => return self.poll_leadership_delay(),
            Phase::Restarting => answer_count >= WEAK_QUORUM,
            Phase::Rejoining { .. } if trusts_survivors => true,
            Phase::Rejoining { rejoin_view } => {
                let certified_view = self.pacemaker.view() - 1;
                answer_count == OPERATOR_COUNT - 1
                    && high_block.view >= *rejoin_view.get_or_insert(certified_view + 3)
                    // From this QC on, the votes of a predecessor in this seat no longer count.
                    && self.pacemaker.high_qc().statement.epoch == self.committees.epoch()
            }
        };
        let is_caught_up = self.catch_up.has_replayed_history
            && self.get_view_lag() <= CAUGHT_UP_VIEW_LAG
            && self.tree.find_path(high_block).is_some();
        if !is_safe || !is_caught_up {
            return;
        }
        let was_rejoining = self.recovery.is_rejoining();
        (self.recovery.phase, self.config.lost_peer) = (Phase::Voting, None);
        if was_rejoining {
            self.safety = SafetyState::after_rejoin(high_block.view);
            if trusts_survivors {
                tracing::warn!(group = %self.context.group, "rejoining from only two peers");
                self.recovery.last_skipped_view = self.pacemaker.view() + 1;
            }
            self.recovery.leads_at = Some(self.now + LEADERSHIP_DELAY);
            self.last_proposed_view = high_block.view.max(self.recovery.last_skipped_view);
            self.append_log_record(high_block);
        }
        tracing::info!(group = %self.context.group, height = self.chain.height, "voting");
        self.reporting.start_height = self.chain.height;
        self.quarantine_restored_requests();
        self.reopen_arrival_log();
        self.enter_current_view();
        self.next_heartbeat_at = self.now;
        self.recovery.ready_view = Some(high_block.view);
        self.update_readiness();
    }

    /// The QC that commits a block is not durable until the next vote, so after a restart a block
    /// with receipts can look merely certified. Clients are answered once it has committed again.
    pub(super) fn update_readiness(&mut self) {
        let Some(ready_view) = self.recovery.ready_view else { return };
        let is_delivered =
            self.tree.root().view >= ready_view && self.chain.root_height() == self.chain.height;
        if is_delivered || !(self.has_gap() || self.has_uncommitted_segments()) {
            self.recovery.ready_view = None;
            self.deliver_input(ReplicaInput::Execution(ExecutionInput::SetReady(true)));
        }
    }
}
