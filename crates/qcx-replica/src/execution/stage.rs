//! The execution stage.

use super::block_queue::BlockQueue;
use super::certifier::{Certifier, Divergence};
use super::reads::{Caller, ReadQueue};
use super::replay::Replay;
use super::retransmission::Retransmission;
use super::*;
use crate::checkpoints::{CheckpointInput, Snapshot};
use crate::frontend::FrontendNotice;
use crate::history::HistoryInput;
use crate::ordering::{CertifiedBlock, CommittedBlock, OrderingInput, OrderingSnapshot};
use crate::stage::StageReport;
use crate::status_reporter::StatusReporter;
use crate::{Effect, Outbox, PeerMessage, ReplicaContext, ReplicaInput, Stage};
use qcx_protocol::committee::{CertificateError, OperatorSignature};
use qcx_protocol::header::{Header, SignedHeader};
use qcx_protocol::message::{Lookup, NodeMessage, RefusalCause};
use qcx_protocol::{Height, Timestamp};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

/// The shortest interval between two broadcasts of signatures, and between two verifications of
/// the peers' signatures. Only history waits for certificates, so both are batched across blocks.
const CERTIFICATION_INTERVAL: Duration = Duration::from_millis(8);

/// A failure that stops the replica.
#[derive(Debug, thiserror::Error)]
pub enum ExecutionError {
    #[error(
        "the state diverged at or before height {}: this replica computed {:?}, but other \
         operators signed {:?}. Keep the data directory for analysis, check the hardware and the \
         qcx version, and restart the node with an empty data directory to resynchronize it from \
         its peers",
        .0.own.height, .0.own, .0.expected
    )]
    Diverged(Box<Divergence>),
    #[error("received the block at height {actual}; expected height {expected}")]
    MissingBlock { expected: Height, actual: Height },
    #[error("cannot execute the block: {0}")]
    Committee(#[from] CertificateError),
    #[error("cannot restore the checkpoint: {0}")]
    Snapshot(#[from] SnapshotError),
    #[error("cannot start the worker threads: {0}")]
    Workers(#[from] std::io::Error),
}

impl From<Box<Divergence>> for ExecutionError {
    fn from(divergence: Box<Divergence>) -> Self {
        Self::Diverged(divergence)
    }
}

/// What is stored once its header is certified, so that no divergent state reaches the disk.
struct UncertifiedBatch {
    block: Arc<CertifiedBlock>,
    batch: Arc<ExecutedBatch>,
    snapshot: Option<Box<Snapshot>>,
}

pub struct Execution {
    context: ReplicaContext,
    config: ExecutionConfig,
    state: GroupState,
    queue: BlockQueue,
    replay: Option<Replay>,
    certifier: Certifier,
    /// One for each pending header of `certifier`.
    uncertified: VecDeque<UncertifiedBatch>,
    unsent_headers: Vec<SignedHeader>,
    next_broadcast_time: Timestamp,
    next_verification_time: Timestamp,
    retransmission: Retransmission,
    reads: ReadQueue,
    is_ready: bool,
    is_halted: bool,
    has_published_keys: bool,
    reported_progress: Option<(Height, Height, Option<Timestamp>)>,
    status: ExecutionStatus,
    reporter: StatusReporter<ExecutionStatus>,
}

impl Execution {
    /// Starts from `snapshot`, or from genesis.
    pub fn new(
        context: ReplicaContext,
        config: ExecutionConfig,
        snapshot: Option<ExecutionSnapshot>,
    ) -> Result<Self, ExecutionError> {
        let mut state = GroupState::new(&context.genesis, context.group);
        state.start_workers(config.worker_thread_count, config.min_events_per_thread)?;
        if let Some(snapshot) = snapshot {
            state.install_snapshot(snapshot)?;
        }
        Ok(Self {
            queue: BlockQueue::default(),
            replay: None,
            certifier: Certifier::new(context.clone(), state.height()),
            uncertified: VecDeque::new(),
            unsent_headers: Vec::new(),
            next_broadcast_time: Timestamp::ZERO,
            next_verification_time: Timestamp::ZERO,
            retransmission: Retransmission::new(&context),
            reads: ReadQueue::default(),
            is_ready: false,
            is_halted: false,
            has_published_keys: false,
            reported_progress: None,
            status: ExecutionStatus::default(),
            reporter: StatusReporter::default(),
            context,
            config,
            state,
        })
    }

    pub fn get_status(&self) -> ExecutionStatus {
        ExecutionStatus {
            is_ready: self.is_serving(),
            executed_height: self.state.height(),
            certified_height: self.certifier.certified_height(),
            state_root: self.state.header().map(|header| header.state_root),
            attested_request_count: self.queue.attested_count,
            late_verification_count: self.queue.late_count,
            waiting_read_count: self.reads.waiting_count() as u64,
            early_header_count: self.certifier.early_header_count() as u64,
            invalid_signature_counts: self.certifier.invalid_signature_counts(),
            conflicting_header_counts: self.certifier.conflicting_header_counts(),
            ..self.status
        }
    }

    fn is_serving(&self) -> bool {
        self.is_ready && !self.is_halted && self.replay.is_none()
    }

    fn deliver_input(&self, input: ReplicaInput, outbox: &mut Outbox) {
        outbox.push(Effect::Deliver(self.context.group, input));
    }

    fn notify_frontends(&self, notice: FrontendNotice, outbox: &mut Outbox) {
        outbox.push(Effect::NotifyFrontends(self.context.group, notice));
    }

    fn create_snapshot(&self, ordering: OrderingSnapshot) -> Box<Snapshot> {
        Box::new(Snapshot { ordering, execution: self.state.create_snapshot() })
    }

    fn store_snapshot(&self, snapshot: Option<Box<Snapshot>>, outbox: &mut Outbox) {
        if let Some(snapshot) = snapshot {
            self.deliver_input(ReplicaInput::Checkpoint(CheckpointInput::Store(snapshot)), outbox);
        }
    }

    fn process_input(
        &mut self,
        input: ExecutionInput,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> Result<(), ExecutionError> {
        if let ExecutionInput::SetReady(_) | ExecutionInput::Install(_) = input {
            while !self.is_halted && self.execute_next_block(Timestamp::MAX, now, outbox)? {}
        }
        match input {
            ExecutionInput::Read { connection, call, .. }
            | ExecutionInput::Lookup { connection, call, .. }
                if !self.is_serving() =>
            {
                Caller { connection, call }.refuse_call(RefusalCause::Unavailable, outbox);
            }
            _ if self.is_halted => {}
            ExecutionInput::Execute(block) => {
                self.certifier.record_commit(block.height);
                self.queue.push_block(block, now);
                // A flood of other inputs can make polls less frequent than blocks.
                if self.is_serving() && self.queue.has_overdue_block(now) {
                    self.execute_next_block(now, now, outbox)?;
                }
            }
            ExecutionInput::SetReady(is_ready) => self.is_ready = is_ready,
            ExecutionInput::Peer(sender, message) => match message {
                ExecutionMessage::Headers(headers) => {
                    self.certifier.add_peer_headers(sender, headers, now)?;
                }
                ExecutionMessage::Attestations(digests) => {
                    self.queue.attestations.insert_digests(sender, &digests, now)
                }
                ExecutionMessage::RequestHeaders { first_height, last_height } => {
                    self.retransmission.queue_request(sender, first_height, last_height);
                }
            },
            ExecutionInput::Read { connection, call, read } => {
                let caller = Caller { connection, call };
                match self.reads.add_read(caller, read, &self.config, now) {
                    Ok(()) => self.compute_read_answers(outbox),
                    Err(cause) => caller.refuse_call(cause, outbox),
                }
            }
            ExecutionInput::Lookup { connection, call, lookup } => {
                self.forward_lookup(Caller { connection, call }, lookup, outbox);
            }
            ExecutionInput::Install(snapshot) => self.install_snapshot(*snapshot)?,
            ExecutionInput::Archived(last_header) => {
                if last_header.height > self.state.height() {
                    self.replay = Some(Replay::new(last_header));
                }
            }
            ExecutionInput::StoredHeaders(headers) => {
                if let Some(replay) = &mut self.replay {
                    replay
                        .stored_headers
                        .extend(headers.iter().map(|&header| (header.height, header)));
                }
            }
        }
        Ok(())
    }

    fn execute_block(
        &mut self,
        block: CommittedBlock,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> Result<(), ExecutionError> {
        let expected = self.state.height() + 1;
        if block.height < expected {
            return Ok(());
        }
        if block.height > expected {
            return Err(ExecutionError::MissingBlock { expected, actual: block.height });
        }
        let chain = self.context.committees.get_chain();
        let committees = chain.list_committees(block.certified.certificate.statement.epoch)?;
        let batch = self.state.execute_block(&block.certified, committees, block.time);
        self.status.executed_event_count += batch.event_count;
        if !batch.key_changes.is_empty() {
            let changes = batch.key_changes.as_slice().into();
            self.notify_frontends(FrontendNotice::Keys { changes, is_complete: false }, outbox);
        }
        let snapshot = block.snapshot.map(|ordering| self.create_snapshot(*ordering));
        if self.replay.is_some() {
            return self.advance_replay(batch.header, snapshot, outbox);
        }

        let (header, batch) = (batch.header, Arc::new(batch));
        let operator = self.context.operator;
        let signature = OperatorSignature { operator, signature: self.context.sign(&header) };
        let signed = SignedHeader { header, signatures: vec![signature] };
        self.certifier.add_own_header(signed.clone(), now)?;
        if self.is_serving() {
            if !batch.leaves.is_empty() {
                self.notify_frontends(FrontendNotice::Batch(batch.clone(), signature), outbox);
            }
            self.unsent_headers.push(signed);
        }
        self.uncertified.push_back(UncertifiedBatch { block: block.certified, batch, snapshot });
        self.compute_read_answers(outbox);
        Ok(())
    }

    /// Returns whether a block was due at `deadline`.
    fn execute_next_block(
        &mut self,
        deadline: Timestamp,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> Result<bool, ExecutionError> {
        if self.replay_stored_blocks(outbox)? {
            return Ok(true);
        }
        self.queue.attestations.set_epoch(self.context.committees.get_epoch());
        // No attestation will come for the blocks of a catch-up.
        let deadline = if self.is_serving() { deadline } else { Timestamp::MAX };
        let block = self.queue.pop_block(deadline, |block| {
            self.certifier.confirm_signatures(block.height, &block.certified.requests)
        });
        block.map_or(Ok(false), |block| self.execute_block(block, now, outbox).map(|()| true))
    }

    /// Returns whether any queued block had a stored header.
    fn replay_stored_blocks(&mut self, outbox: &mut Outbox) -> Result<bool, ExecutionError> {
        let (height, blocks) = (self.state.height(), self.queue.iter_blocks());
        let Some(expected) =
            self.replay.as_mut().and_then(|replay| replay.take_run(height, blocks))
        else {
            return Ok(false);
        };
        let mut blocks = self.queue.take_blocks((expected.height - height) as usize);
        let chain = self.context.committees.get_chain();
        let committees = chain.list_committees(expected.epoch)?;
        self.status.executed_event_count += self.state.replay_blocks(&blocks, committees, expected);
        if let Some(&own) = self.state.header().filter(|&own| *own != expected) {
            return Err(Box::new(Divergence { own, expected }).into());
        }
        let ordering = blocks.pop().and_then(|block| block.snapshot);
        let snapshot = ordering.map(|ordering| self.create_snapshot(*ordering));
        self.advance_replay(expected, snapshot, outbox).map(|()| true)
    }

    fn advance_replay(
        &mut self,
        header: Header,
        snapshot: Option<Box<Snapshot>>,
        outbox: &mut Outbox,
    ) -> Result<(), ExecutionError> {
        self.skip_certification();
        if let (Some(replay), Some(snapshot)) = (&mut self.replay, snapshot) {
            replay.newest_snapshot = Some(snapshot);
        }
        if let Some(replay) =
            self.replay.take_if(|replay| replay.last_header.height == header.height)
        {
            if replay.last_header != header {
                return Err(
                    Box::new(Divergence { own: header, expected: replay.last_header }).into()
                );
            }
            tracing::info!(group = %self.context.group, header.height, "replayed local history");
            self.has_published_keys = false;
            self.store_snapshot(replay.newest_snapshot, outbox);
        }
        Ok(())
    }

    /// Treats every executed height as certified. History holds those batches or backfills them.
    fn skip_certification(&mut self) {
        self.certifier.skip_to_height(self.state.height());
        self.uncertified.clear();
    }

    fn install_snapshot(&mut self, snapshot: ExecutionSnapshot) -> Result<(), ExecutionError> {
        if snapshot.height > self.state.height() {
            self.replay.take_if(|replay| replay.last_header.height <= snapshot.height);
            self.state.install_snapshot(snapshot)?;
            self.skip_certification();
            self.has_published_keys = false;
        }
        Ok(())
    }

    fn compute_read_answers(&mut self, outbox: &mut Outbox) {
        if self.is_serving() {
            self.reads.compute_answers(&self.state, self.context.committees.get_epoch(), outbox);
        } else {
            self.reads.expire_reads(Timestamp::MAX, outbox);
        }
    }

    fn forward_lookup(&self, caller: Caller, mut lookup: Lookup, outbox: &mut Outbox) {
        if let Err(cause) = self.state.authorize_lookup(&mut lookup) {
            return caller.refuse_call(cause, outbox);
        }
        let (Caller { connection, call }, executed_height) = (caller, self.state.height());
        if self.state.is_past_feed_end(&lookup) {
            let reply = NodeMessage::LookupReply { call, batches: Vec::new() };
            return outbox.push(Effect::SendToClient(connection, reply));
        }
        let input = HistoryInput::Lookup { connection, call, lookup, executed_height };
        self.deliver_input(ReplicaInput::History(input), outbox);
    }

    /// Returns when to call again.
    fn broadcast_signatures(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        if self.unsent_headers.is_empty() {
            return None;
        }
        if now < self.next_broadcast_time {
            return Some(self.next_broadcast_time);
        }
        self.next_broadcast_time = now + CERTIFICATION_INTERVAL;
        while !self.unsent_headers.is_empty() {
            let header_count = self.unsent_headers.len().min(MAX_HEADERS_PER_MESSAGE);
            let message =
                ExecutionMessage::Headers(self.unsent_headers.drain(..header_count).collect());
            outbox.push(Effect::Broadcast(self.context.group, PeerMessage::Execution(message)));
        }
        None
    }

    /// Stores the batches that have a quorum, or requests missing signatures. Returns when to call
    /// again.
    fn certify_batches(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        if now >= self.next_verification_time && self.certifier.has_verifiable_shares() {
            self.next_verification_time = now + CERTIFICATION_INTERVAL;
            for certificate in self.certifier.certify_headers(now) {
                self.store_batch(certificate, outbox);
            }
            // A replica that is catching up serves no client that further batches could delay.
            if !self.is_serving() {
                self.next_verification_time = now;
            }
        }
        if self.certifier.has_verifiable_shares() {
            return Some(self.next_verification_time);
        }
        let is_ready = self.is_serving();
        self.retransmission.request_missing_headers(&self.certifier, is_ready, now, outbox)
    }

    fn store_batch(&mut self, certificate: SignedHeader, outbox: &mut Outbox) {
        let UncertifiedBatch { block, batch, snapshot } =
            self.uncertified.pop_front().expect("each pending header has an uncertified batch");
        assert_eq!(batch.header, certificate.header);
        self.retransmission.cache_certificate(certificate.clone());
        let leaves = Arc::try_unwrap(batch)
            .map_or_else(|shared| shared.leaves.clone(), |batch| batch.leaves);
        let certified = Box::new(CertifiedBatch { certificate, block, leaves });
        self.deliver_input(ReplicaInput::History(HistoryInput::Append(certified)), outbox);
        self.store_snapshot(snapshot, outbox);
    }

    fn report_progress(&mut self, outbox: &mut Outbox) {
        let (height, certified_height) = (self.state.height(), self.certifier.certified_height());
        let deadlines = [self.state.get_next_deadline(), self.reads.get_consensus_deadline()];
        let deadline = deadlines.into_iter().flatten().min();
        let progress = (height, certified_height, deadline);
        if self.reported_progress.replace(progress) != Some(progress) {
            let input = OrderingInput::Executed { height, certified_height, deadline };
            self.deliver_input(ReplicaInput::Ordering(input), outbox);
        }
    }

    fn halt_replica(&mut self, error: &ExecutionError, outbox: &mut Outbox) {
        let group = self.context.group;
        tracing::error!(%group, %error, "execution stopped");
        self.is_halted = true;
        self.status.has_diverged = matches!(error, ExecutionError::Diverged(_));
        outbox.push(Effect::Report(group, StageReport::Execution(Box::new(self.get_status()))));
        outbox.push(Effect::Halt(format!("group {group}: {error}")));
    }
}

impl Stage for Execution {
    type Input = ExecutionInput;

    fn handle(&mut self, input: ExecutionInput, now: Timestamp, outbox: &mut Outbox) {
        if let Err(error) = self.process_input(input, now, outbox) {
            self.halt_replica(&error, outbox);
        }
    }

    fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        if self.is_halted {
            return None;
        }
        self.reads.expire_reads(now, outbox);
        self.compute_read_answers(outbox);
        self.status.answered_read_count += self.reads.send_answers(&self.context, outbox) as u64;
        let group = self.context.group;
        let deadlines = [
            self.reads.get_poll_deadline(now),
            self.broadcast_signatures(now, outbox),
            self.certify_batches(now, outbox),
            self.retransmission.answer_requests(&self.certifier, now, outbox),
            self.reporter.report_status(self.get_status(), now, |status| {
                outbox.push(Effect::Report(group, StageReport::Execution(Box::new(status))));
            }),
        ];
        // Last, so that its receipts leave at once; and one per poll, so that the attestations which
        // arrive meanwhile are handled before the next block.
        let queue_deadline = match self.execute_next_block(now, now, outbox) {
            Ok(true) => Some(now),
            Ok(false) => self.queue.get_deadline(now),
            Err(error) => {
                self.halt_replica(&error, outbox);
                return None;
            }
        };
        if self.replay.is_none() && !std::mem::replace(&mut self.has_published_keys, true) {
            let changes = self.state.list_account_keys().into();
            self.notify_frontends(FrontendNotice::Keys { changes, is_complete: true }, outbox);
        }
        self.report_progress(outbox);
        deadlines.into_iter().flatten().chain(queue_deadline).min()
    }
}
