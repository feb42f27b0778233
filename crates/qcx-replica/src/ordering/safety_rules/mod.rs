//! Every rule on which agreement depends, and the stage's only access to the signing key.
//!
//! - This file decides what the replica signs. The vote, timeout and order-vote conditions are
//!   those of `SafetyState`, which the model check explores.
//! - `restart` decides when a started replica may sign again.
//! - `quorums` decides which of the peers' certificates and order votes count.
//!
//! A permitted statement stays here, unsigned, and the caller gets only a `RecordHeader` to write.
//! `sign_durable_statement` alone returns statements, and it needs a `SyncedSequence`, which only
//! the WAL writer can create. So no statement can be sent before the state that records it is synced.

mod quorums;
mod restart;
#[cfg(test)]
mod tests;

pub(super) use restart::Resumption;

use super::OrderingMessage;
use crate::ReplicaContext;
use crate::wal_writer::{SyncedSequence, VotingState, WalInput, WalRecord};
use qcx_consensus::*;
use qcx_protocol::signature::Statement;
use qcx_protocol::{Epoch, OPERATOR_COUNT, OperatorId, Signature};
use qcx_sequencer::{LogTip, TipStatement};
use restart::Phase;
use std::collections::VecDeque;

/// How many views ahead each record reserves for proposals.
const RESERVED_VIEW_COUNT: View = 2;

/// Signs the tips of this replica's arrival log, and no other kind of statement.
pub(super) struct TipSigner(ReplicaContext);

impl TipSigner {
    pub fn sign_tip(&self, tip: LogTip) -> Signature {
        self.0.sign(&TipStatement { group: self.0.group, tip })
    }
}

/// The position and voting state of the next write-ahead log (WAL) record.
#[must_use = "later records and statements wait until this record is written"]
pub(super) struct RecordHeader {
    sequence: u64,
    voting: Option<VotingState>,
}

impl RecordHeader {
    pub fn sequence(&self) -> u64 {
        self.sequence
    }

    pub fn into_input(self, content: WalRecord) -> WalInput {
        let record = Box::new(WalRecord { voting: self.voting, ..content });
        WalInput::Append { sequence: self.sequence, record }
    }
}

pub(super) enum TimeoutAction {
    Persist(RecordHeader),
    /// An equal timeout is already durable.
    Retransmit(OrderingMessage),
}

/// Allows one proposal in a view that a synced record has reserved.
pub(super) struct ProposalPermit {
    view: View,
}

enum UnsignedStatement {
    Vote(VoteStatement),
    Timeout(TimeoutStatement, Box<Certificates>),
    OrderVote { epoch: Epoch, block: BlockId },
}

struct UnsyncedRecord {
    sequence: u64,
    max_proposal_view: View,
    statement: Option<UnsignedStatement>,
}

/// What the current key of one seat has reported.
#[derive(Clone, Copy, Default)]
struct SeatState {
    /// Changes with each start of the seat's replica.
    nonce: Option<u64>,
    /// Whether it has shown this replica's latest statements since this replica started.
    has_answered: bool,
    has_complete_history: bool,
    /// The epoch of its `commit_qc`.
    committed_epoch: Option<Epoch>,
    order_vote: Option<(Epoch, BlockId)>,
}

pub(super) struct SafetyRules {
    context: ReplicaContext,
    phase: Phase,
    nonce: u64,
    /// See `OrderingConfig::lost_peer`.
    lost_peer: Option<OperatorId>,
    state: SafetyState,
    last_proposed_view: View,
    /// After two lost disks, the last view in which the replica may have voted before.
    last_skipped_view: View,
    last_signed_timeout: Option<Signed<TimeoutStatement>>,
    next_sequence: u64,
    unsynced_records: VecDeque<UnsyncedRecord>,
    /// The highest view that a synced record reserves for a proposal.
    reserved_view: View,
    seats: [SeatState; OPERATOR_COUNT],
    /// The highest block that order votes have committed.
    ordered_block: Option<BlockId>,
}

impl SafetyRules {
    /// `nonce` must be fresh. Until `restore_state`, the replica may have forgotten a vote.
    pub fn new(context: ReplicaContext, nonce: u64, lost_peer: Option<OperatorId>) -> Self {
        Self {
            context,
            phase: Phase::Rejoining { rejoin_view: None },
            nonce,
            lost_peer,
            state: SafetyState::default(),
            last_proposed_view: 0,
            last_skipped_view: 0,
            last_signed_timeout: None,
            next_sequence: 0,
            unsynced_records: VecDeque::new(),
            reserved_view: 0,
            seats: Default::default(),
            ordered_block: None,
        }
    }

    pub fn create_tip_signer(&self) -> TipSigner {
        TipSigner(self.context.clone())
    }

    pub fn state(&self) -> &SafetyState {
        &self.state
    }

    pub fn reset_seat(&mut self, seat: OperatorId) {
        self.seats[seat.index()] = SeatState::default();
    }

    /// Begins a record without a statement.
    pub fn begin_record(&mut self, current_view: View) -> RecordHeader {
        self.queue_record(current_view, None)
    }

    fn queue_record(
        &mut self,
        current_view: View,
        statement: Option<UnsignedStatement>,
    ) -> RecordHeader {
        assert!(statement.is_none() || self.is_voting(), "a statement requires Phase::Voting");
        let sequence = self.next_sequence;
        // The record of a rejoining replica has no voting state, so it reserves no view.
        let max_proposal_view =
            if self.is_rejoining() { 0 } else { current_view + RESERVED_VIEW_COUNT };
        self.next_sequence += 1;
        self.unsynced_records.push_back(UnsyncedRecord { sequence, max_proposal_view, statement });
        let voting = VotingState {
            safety: self.state,
            max_proposal_view,
            last_skipped_view: self.last_skipped_view,
        };
        RecordHeader { sequence, voting: (!self.is_rejoining()).then_some(voting) }
    }

    fn check_view_is_not_skipped(&self, view: View) -> Result<(), SafetyError> {
        let last_skipped_view = self.last_skipped_view;
        (view > last_skipped_view)
            .then_some(())
            .ok_or(SafetyError::ViewSkipped { view, last_skipped_view })
    }

    /// `tc` and the QC of `vote.parent` must be verified.
    pub fn record_vote(
        &mut self,
        vote: VoteStatement,
        tc: Option<&TimeoutCertificate>,
    ) -> Result<RecordHeader, SafetyError> {
        self.check_view_is_not_skipped(vote.block.view)?;
        self.state.record_vote(&vote, tc)?;
        Ok(self.queue_record(vote.block.view, Some(UnsignedStatement::Vote(vote))))
    }

    /// `qc` must be verified.
    pub fn record_order_vote(
        &mut self,
        qc: &QuorumCertificate,
        current_view: View,
    ) -> Result<RecordHeader, SafetyError> {
        let VoteStatement { epoch, block, .. } = qc.statement;
        self.check_view_is_not_skipped(block.view)?;
        self.state.record_order_vote(block.view)?;
        Ok(self.queue_record(current_view, Some(UnsignedStatement::OrderVote { epoch, block })))
    }

    /// Times out of the pacemaker's current view.
    pub fn record_timeout(
        &mut self,
        pacemaker: &Pacemaker,
        epoch: Epoch,
    ) -> Result<TimeoutAction, SafetyError> {
        let (view, high_qc_view) = (pacemaker.view(), pacemaker.high_qc().view());
        let timeout = TimeoutStatement { epoch, group: self.context.group, view, high_qc_view };
        self.state.record_timeout(&timeout, pacemaker.high_tc())?;
        let certificates = Box::new(pacemaker.certificates().clone());
        if let Some(signed) = self.last_signed_timeout.filter(|signed| signed.statement == timeout)
        {
            return Ok(TimeoutAction::Retransmit(OrderingMessage::Timeout(signed, certificates)));
        }
        let statement = UnsignedStatement::Timeout(timeout, certificates);
        Ok(TimeoutAction::Persist(self.queue_record(view, Some(statement))))
    }

    /// Returns the next statement whose record is synced.
    pub fn sign_durable_statement(&mut self, synced: SyncedSequence) -> Option<OrderingMessage> {
        assert!(synced.get() < self.next_sequence, "{synced:?} was never appended");
        while let Some(record) =
            self.unsynced_records.pop_front_if(|record| record.sequence <= synced.get())
        {
            self.reserved_view = record.max_proposal_view;
            let Some(statement) = record.statement else { continue };
            return Some(match statement {
                UnsignedStatement::Vote(vote) => OrderingMessage::Vote(self.sign_statement(vote)),
                UnsignedStatement::Timeout(timeout, certificates) => {
                    let signed = self.sign_statement(timeout);
                    self.last_signed_timeout = Some(signed);
                    OrderingMessage::Timeout(signed, certificates)
                }
                UnsignedStatement::OrderVote { epoch, block } => {
                    OrderingMessage::OrderVote { epoch, block, nonce: self.nonce }
                }
            });
        }
        None
    }

    fn sign_statement<S: Statement>(&self, statement: S) -> Signed<S> {
        Signed { signature: self.context.sign(&statement), statement }
    }

    /// Whether the replica may have proposed in `view` or a later one, also before a restart.
    pub fn may_have_proposed(&self, view: View) -> bool {
        view <= self.last_proposed_view
    }

    /// Returns at most one permit for each view, and only for a reserved view.
    pub fn acquire_proposal_permit(&mut self, view: View) -> Option<ProposalPermit> {
        if !self.is_voting() || self.may_have_proposed(view) || view > self.reserved_view {
            return None;
        }
        self.last_proposed_view = view;
        Some(ProposalPermit { view })
    }

    /// Begins a record that reserves `view`, unless such a record is being synced.
    pub fn reserve_proposal_view(&mut self, view: View) -> Option<RecordHeader> {
        let latest = self.unsynced_records.back();
        latest.is_none_or(|record| record.max_proposal_view < view).then(|| self.begin_record(view))
    }

    pub fn sign_proposal(&self, permit: ProposalPermit, block: BlockId) -> Signature {
        assert_eq!(block.view, permit.view, "the permit is for another view");
        self.context.sign(&ProposalStatement { group: self.context.group, block })
    }
}
