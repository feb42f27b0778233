//! Decides when a started replica may vote.
//!
//! With an intact write-ahead log, it waits for two peers to show its latest statements. If one of
//! them is newer than the log, or the log is absent, the replica may have forgotten a vote and
//! rejoins: it takes the highest certified view C of all three peers and waits for a QC above
//! C + 2. A vote in view v needs a certificate of v - 1, whose honest signer holds one of v - 2, so
//! no forgotten vote is above C + 2, and no forgotten optimistic proposal is above C + 3. A seat's
//! successor with an empty disk rejoins likewise.
//!
//! With two lost disks, no such QC can form. Every quorum includes one of the two survivors, so if
//! the operator declares them honest, C is their highest view. The replica then times out, without
//! voting, up to view C + 2, and proposes only after view C + 3.

use super::SafetyRules;
use crate::ordering::Heartbeat;
use crate::wal_writer::VotingState;
use qcx_consensus::{Pacemaker, SafetyState, View};
use qcx_protocol::{Committee, Epoch, OPERATOR_COUNT, OperatorId, WEAK_QUORUM};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    Restarting,
    /// `rejoin_view` is C + 3, once all peers have answered.
    Rejoining {
        rejoin_view: Option<View>,
    },
    Voting,
}

/// How the replica began to vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resumption {
    Restarted,
    /// The voting state is new, and must be written.
    Rejoined,
}

impl SafetyRules {
    /// Applies a record of the write-ahead log. The last one counts.
    pub fn restore_state(&mut self, sequence: u64, voting: Option<VotingState>) {
        self.next_sequence = sequence + 1;
        self.phase = match voting {
            Some(VotingState { safety, max_proposal_view, last_skipped_view }) => {
                (self.state, self.last_proposed_view) = (safety, max_proposal_view);
                self.last_skipped_view = last_skipped_view;
                Phase::Restarting
            }
            None => Phase::Rejoining { rejoin_view: None },
        };
    }

    pub fn is_voting(&self) -> bool {
        self.phase == Phase::Voting
    }

    pub fn is_rejoining(&self) -> bool {
        self.get_rejoin_view().is_some()
    }

    /// While the replica rejoins, the view of the QC for which it waits. It is 0 while unknown.
    pub fn get_rejoin_view(&self) -> Option<View> {
        match self.phase {
            Phase::Rejoining { rejoin_view } => Some(rejoin_view.unwrap_or(0)),
            Phase::Restarting | Phase::Voting => None,
        }
    }

    pub fn nonce(&self) -> u64 {
        self.nonce
    }

    pub fn get_peer_nonce(&self, peer: OperatorId) -> Option<u64> {
        self.seats[peer.index()].nonce
    }

    /// Whether the latest heartbeat of `peer` follows this replica's start, and reports all history.
    pub fn has_complete_history(&self, peer: OperatorId) -> bool {
        self.seats[peer.index()].has_complete_history
    }

    /// Counts a heartbeat whose certificates have been processed. Returns whether it proves that
    /// the write-ahead log was rolled back, in which case the replica stops voting and rejoins.
    #[must_use]
    pub fn record_answer(
        &mut self,
        committee: &Committee,
        peer: OperatorId,
        heartbeat: &Heartbeat,
    ) -> bool {
        let seat = &mut self.seats[peer.index()];
        // A peer that has lost its own disk cannot say what was certified.
        let is_answer =
            heartbeat.recipient_nonce == Some(self.nonce) && heartbeat.rejoin_view.is_none();
        seat.has_complete_history = is_answer && heartbeat.health.has_complete_history();
        if !is_answer || std::mem::replace(&mut seat.has_answered, true) {
            return false;
        }
        let (operator, group) = (self.context.operator, self.context.group);
        let is_forgotten =
            |signed_group, view| signed_group == group && view > self.state.last_voted_view();
        let statements = &heartbeat.recipient_statements;
        let has_forgotten_vote = statements.vote.is_some_and(|vote| {
            is_forgotten(vote.statement.group, vote.statement.block.view)
                && vote.verify(committee, operator).is_ok()
        });
        let has_forgotten_timeout = statements.timeout.is_some_and(|timeout| {
            is_forgotten(timeout.statement.group, timeout.statement.view)
                && timeout.verify(committee, operator).is_ok()
        });
        let is_rolled_back = (has_forgotten_vote || has_forgotten_timeout) && !self.is_rejoining();
        if is_rolled_back {
            tracing::warn!(%group, %peer, "the write-ahead log was rolled back; rejoining");
            self.phase = Phase::Rejoining { rejoin_view: None };
            self.unsynced_records.iter_mut().for_each(|record| record.statement = None);
        }
        is_rolled_back
    }

    /// Whether exactly the peers other than `lost_peer` have answered.
    fn trusts_survivors(&self) -> bool {
        self.lost_peer.is_some_and(|lost_peer| {
            let mut peers = self.context.operator.peers().into_iter();
            peers.all(|peer| self.seats[peer.index()].has_answered == (peer != lost_peer))
        })
    }

    /// Whether a replica that does not vote may begin to. `epoch` is the latest one.
    pub fn poll_resumption_safety(&mut self, pacemaker: &Pacemaker, epoch: Epoch) -> bool {
        let answer_count = self.seats.iter().filter(|seat| seat.has_answered).count();
        let (high_qc, trusts_survivors) = (pacemaker.high_qc(), self.trusts_survivors());
        match &mut self.phase {
            Phase::Voting => false,
            Phase::Restarting => answer_count >= WEAK_QUORUM,
            Phase::Rejoining { .. } if trusts_survivors => true,
            Phase::Rejoining { rejoin_view } => {
                let certified_view = pacemaker.view() - 1;
                answer_count == OPERATOR_COUNT - 1
                    && high_qc.view() >= *rejoin_view.get_or_insert(certified_view + 3)
                    // From this QC on, the votes of a predecessor in this seat no longer count.
                    && high_qc.statement.epoch == epoch
            }
        }
    }

    /// Begins to vote if that is safe and the replica `is_caught_up`. `epoch` is the latest one.
    pub fn try_resume_voting(
        &mut self,
        pacemaker: &Pacemaker,
        epoch: Epoch,
        is_caught_up: bool,
    ) -> Option<Resumption> {
        if !self.poll_resumption_safety(pacemaker, epoch) || !is_caught_up {
            return None;
        }
        let (high_qc, trusts_survivors) = (pacemaker.high_qc(), self.trusts_survivors());
        self.lost_peer = None;
        if std::mem::replace(&mut self.phase, Phase::Voting) == Phase::Restarting {
            return Some(Resumption::Restarted);
        }
        self.state = SafetyState::after_rejoin(high_qc.view());
        self.last_proposed_view = high_qc.view();
        if trusts_survivors {
            tracing::warn!(group = %self.context.group, "rejoining from only two peers");
            self.last_skipped_view = pacemaker.view() + 1;
            self.last_proposed_view = self.last_skipped_view + 1;
        }
        Some(Resumption::Rejoined)
    }
}
