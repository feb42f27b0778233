//! Durable before sent: a vote or timeout leaves only after the record that covers it is synced.

use super::pool::PoolState;
use super::recovery::Phase;
use super::{Ordering, OrderingMessage};
use crate::ReplicaInput;
use crate::log_writer::{LogInput, LogRecord, VotingState};
use qcx_consensus::{BlockId, Pacemaker, View};
use qcx_protocol::SignedRequest;
use std::collections::VecDeque;

/// How many views ahead each record reserves for proposals.
const RESERVED_VIEW_COUNT: View = 2;
/// Requests are normally written with the next vote. This bounds the queue while none is cast.
const MAX_QUEUED_REQUESTS: usize = 8192;

struct PendingRecord {
    sequence: u64,
    max_proposal_view: View,
    message: Option<OrderingMessage>,
}

#[derive(Default)]
pub(super) struct Persistence {
    pub next_sequence: u64,
    queued_requests: Vec<SignedRequest>,
    pending_records: VecDeque<PendingRecord>,
    durable_proposal_view: View,
}

impl Persistence {
    /// Drops the votes and timeouts that wait for their fsync.
    pub fn discard_messages(&mut self) {
        for record in &mut self.pending_records {
            record.message = None;
        }
    }
}

impl Ordering {
    pub(super) fn load_log_records(&mut self, records: Vec<(u64, LogRecord)>) {
        for (sequence, record) in records {
            for request in &record.requests {
                self.pool.insert(request, PoolState::Logged, sequence);
            }
            for block in record.blocks {
                self.tree.insert_block(block.compute_id(), block).log_sequence = Some(sequence);
            }
            let highest = [&record.certificates.high_qc, &record.certificates.commit_qc];
            for qc in record.parent_certificates.iter().chain(highest) {
                self.tree.insert_certificate(qc.clone());
            }
            self.pacemaker =
                Pacemaker::new(self.context.group, self.context.operator, record.certificates);
            self.evidence = record.evidence;
            self.persistence.next_sequence = sequence + 1;
            self.recovery.phase = match record.voting {
                Some(VotingState { safety, max_proposal_view, last_skipped_view }) => {
                    self.recovery.last_skipped_view = last_skipped_view;
                    (self.safety, self.last_proposed_view) = (safety, max_proposal_view);
                    Phase::Restarting
                }
                None => Phase::Rejoining { rejoin_view: None },
            };
        }
    }

    pub(super) fn queue_for_persistence(&mut self, request: SignedRequest) {
        self.persistence.queued_requests.push(request);
        if self.persistence.queued_requests.len() >= MAX_QUEUED_REQUESTS {
            self.append_log_record(self.tree.root());
        }
    }

    /// Writes the voting state, the queued requests and the unwritten blocks up to `last_block`.
    pub(super) fn append_log_record(&mut self, last_block: BlockId) {
        let sequence = self.persistence.next_sequence;
        self.persistence.next_sequence += 1;
        let max_proposal_view = self.pacemaker.view() + RESERVED_VIEW_COUNT;
        let last_skipped_view = self.recovery.last_skipped_view;
        let voting = (!self.recovery.is_rejoining()).then_some(VotingState {
            safety: self.safety,
            max_proposal_view,
            last_skipped_view,
        });
        let mut record = Box::new(LogRecord::new(voting, self.pacemaker.certificates().clone()));
        record.evidence = self.evidence.clone();
        record.requests = std::mem::take(&mut self.persistence.queued_requests);
        for id in self.tree.find_path(last_block).unwrap_or_default() {
            if let Some(block) = self.tree.assign_log_sequence(id, sequence) {
                record.parent_certificates.extend(self.tree.get_certificate(block.parent).cloned());
                record.blocks.push(block);
            }
        }
        let pending = PendingRecord { sequence, max_proposal_view, message: None };
        self.persistence.pending_records.push_back(pending);
        self.deliver_input(ReplicaInput::Log(LogInput::Append { sequence, record }));
    }

    pub(super) fn publish_when_durable(&mut self, message: OrderingMessage, last_block: BlockId) {
        self.append_log_record(last_block);
        let pending =
            self.persistence.pending_records.back_mut().expect("a record was just appended");
        pending.message = Some(message);
    }

    /// Returns whether a durable record covers a proposal in `view`, and otherwise writes one.
    pub(super) fn reserve_proposal_view(&mut self, view: View) -> bool {
        let is_reserved = view <= self.persistence.durable_proposal_view;
        let latest = self.persistence.pending_records.back();
        if !is_reserved && latest.is_none_or(|record| record.max_proposal_view < view) {
            self.append_log_record(self.tree.root());
        }
        is_reserved
    }

    pub(super) fn release_durable_messages(&mut self, durable_sequence: u64) {
        while let Some(record) = self
            .persistence
            .pending_records
            .pop_front_if(|record| record.sequence <= durable_sequence)
        {
            self.persistence.durable_proposal_view = record.max_proposal_view;
            if let Some(message) = record.message {
                if !matches!(message, OrderingMessage::OrderVote { .. }) {
                    self.flush_arrival_log();
                }
                self.publish_message(message);
            }
        }
    }

    /// Sends a message to the peers and processes it like one of theirs.
    pub(super) fn publish_message(&mut self, message: OrderingMessage) {
        self.broadcast_message(message.clone());
        if let Err(error) = self.handle_peer_message(self.context.operator, message) {
            tracing::error!(group = %self.context.group, %error, "own message is invalid");
        }
    }

    /// Frees the records whose blocks and requests are all archived or expired.
    pub(super) fn discard_log_records(&mut self) {
        let needed = [
            self.pool.min_log_sequence(),
            self.tree.min_log_sequence(),
            self.chain.min_log_sequence(),
        ];
        let sequence = needed.into_iter().flatten().fold(self.persistence.next_sequence, u64::min);
        self.deliver_input(ReplicaInput::Log(LogInput::DiscardBefore { sequence }));
    }
}
