//! The execution stage.

use super::block_queue::BlockQueue;
use super::certifier::{Certifier, Divergence};
use super::lookups::{LookupAuthorizer, LookupOrigin};
use super::reads::{Caller, ReadQueue};
use super::replay::Replay;
use super::retransmission::Retransmission;
use super::*;
use crate::checkpoints::{CheckpointInput, Snapshot};
use crate::frontend::FrontendNotice;
use crate::history::HistoryInput;
use crate::ordering::{CommittedBlock, OrderingInput, OrderingSnapshot};
use crate::shard_move::{Exports, SourceInput};
use crate::stage::StageReport;
use crate::status_reporter::StatusReporter;
use crate::verification::{
    Verdicts, VerifiedBlock, compute_batch_size, split_into_batches, verify_requests,
};
use crate::{DeliverEarly, Effect, Job, Outbox, PeerMessage, ReplicaContext, ReplicaInput, Stage};
use qcx_protocol::committee::{CertificateError, OperatorSignature};
use qcx_protocol::event::HistoryPrefix;
use qcx_protocol::header::{Header, SignedHeader};
use qcx_protocol::message::RefusalCause;
use qcx_protocol::shard_move::SourceRequest;
use qcx_protocol::{Height, Timestamp};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// How often a header that waits for jobs checks whether their shards have begun to lag.
const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(8);

/// A committed block waits for its overdue verdicts, so about this many threads compute them.
const LATE_JOB_COUNT: u32 = 4;
/// Beyond this many, a broadcast omits the headers whose certificates a peer has sent for a catch-up. They
/// would delay the replica's votes. If such a certificate is false, the peers request the signature.
const MAX_CAUGHT_UP_HEADER_COUNT: usize = 64;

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
    #[error(transparent)]
    MissingRules(#[from] super::MissingRules),
}

impl From<Box<Divergence>> for ExecutionError {
    fn from(divergence: Box<Divergence>) -> Self {
        Self::Diverged(divergence)
    }
}

/// What is stored once its header is certified, so that no divergent state reaches the disk.
struct UncertifiedBatch {
    block: VerifiedBlock,
    batch: Arc<ExecutedBatch>,
}

pub struct Execution {
    context: ReplicaContext,
    config: ExecutionConfig,
    state: GroupState,
    queue: BlockQueue,
    /// The height of the last block that ordering has delivered.
    committed_height: Height,
    /// The blocks that `state` has received and that have no header yet.
    executing_blocks: VecDeque<VerifiedBlock>,
    /// Ordering's parts of the checkpoints for which `state` has not returned its own.
    ordering_snapshots: VecDeque<OrderingSnapshot>,
    /// Each is stored once its height is certified.
    uncertified_snapshots: VecDeque<Box<Snapshot>>,
    replay: Option<Replay>,
    certifier: Certifier,
    /// In a follower: the `ExecutionInput::Certified` of each block that has no header yet.
    certificates: BTreeMap<Height, (SignedHeader, Vec<u32>)>,
    /// One for each pending header of `certifier`.
    uncertified: VecDeque<UncertifiedBatch>,
    unsent_headers: Vec<SignedHeader>,
    next_broadcast_time: Timestamp,
    next_verification_time: Timestamp,
    retransmission: Retransmission,
    reads: ReadQueue,
    lookups: LookupAuthorizer,
    exports: Exports,
    /// The replica answers clients from this height on.
    ready_height: Option<Height>,
    is_halted: bool,
    /// Whether the latest `poll` only advanced the pipeline.
    is_postponed: bool,
    has_published_keys: bool,
    reported_progress: Option<(Height, Height, Option<Timestamp>)>,
    /// Of the latest `CheckpointInput::SetApprovedHeight`.
    reported_approved_height: Height,
    /// The number of frozen shards at the latest `HistoryInput::ArchiveMove`.
    reported_frozen_count: usize,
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
        if let Some(snapshot) = snapshot {
            state.install_snapshot(snapshot)?;
        }
        Ok(Self::from_state(context, config, state))
    }

    pub(crate) fn from_state(
        context: ReplicaContext,
        config: ExecutionConfig,
        state: GroupState,
    ) -> Self {
        Self {
            queue: BlockQueue::new(context.operator, config.verification_time),
            committed_height: state.height(),
            executing_blocks: VecDeque::new(),
            ordering_snapshots: VecDeque::new(),
            uncertified_snapshots: VecDeque::new(),
            replay: None,
            certifier: Certifier::new(context.clone(), state.height()),
            certificates: BTreeMap::new(),
            uncertified: VecDeque::new(),
            unsent_headers: Vec::new(),
            next_broadcast_time: Timestamp::ZERO,
            next_verification_time: Timestamp::ZERO,
            retransmission: Retransmission::new(&context),
            reads: ReadQueue::default(),
            lookups: LookupAuthorizer::new(context.group),
            exports: Exports::default(),
            ready_height: None,
            is_halted: false,
            is_postponed: false,
            has_published_keys: false,
            reported_progress: None,
            reported_approved_height: 0,
            reported_frozen_count: 0,
            status: ExecutionStatus::default(),
            reporter: StatusReporter::default(),
            context,
            config,
            state,
        }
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

    /// The frontends already have the keys of the state.
    pub(crate) fn skip_key_publication(&mut self) {
        self.has_published_keys = true;
    }

    pub(crate) fn set_final_state_missing(&mut self, is_missing: bool) {
        self.status.is_final_state_missing = is_missing;
    }

    pub(crate) fn approved_heights(&self) -> &ApprovedHeights {
        &self.state.approved_heights
    }

    fn is_serving(&self) -> bool {
        self.ready_height.is_some_and(|height| height <= self.state.height())
            && !self.is_halted
            && self.replay.is_none()
    }

    fn deliver_input(&self, input: ReplicaInput, outbox: &mut Outbox) {
        outbox.push(Effect::Deliver(self.context.group, input));
    }

    fn notify_frontends(&self, notice: FrontendNotice, outbox: &mut Outbox) {
        outbox.push(Effect::NotifyFrontends(self.context.group, notice));
    }

    fn store_certified_snapshots(&mut self, outbox: &mut Outbox) {
        let height = if self.replay.is_some() { 0 } else { self.certifier.certified_height() };
        while let Some(snapshot) =
            self.uncertified_snapshots.pop_front_if(|snapshot| snapshot.execution.height <= height)
        {
            self.deliver_input(ReplicaInput::Checkpoint(CheckpointInput::Store(snapshot)), outbox);
        }
    }

    fn process_input(
        &mut self,
        input: ExecutionInput,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> Result<(), ExecutionError> {
        match input {
            ExecutionInput::Read { connection, call, .. }
            | ExecutionInput::Lookup { connection, call, .. }
                if !self.is_serving() =>
            {
                Caller { connection, call }.refuse_call(RefusalCause::Unavailable, outbox);
            }
            _ if self.is_halted => {}
            ExecutionInput::Execute(block) => self.queue_block(block, now)?,
            ExecutionInput::Verdicts(verdicts) => {
                self.queue.verdicts.insert_own_verdicts(&verdicts, now);
            }
            ExecutionInput::JobQueued(notice) => self.queue.verdicts.mark_queued(notice, now),
            ExecutionInput::LateVerdicts(verdicts) => {
                self.queue.verdicts.insert_own_verdicts(&verdicts, now);
                if self.is_serving() && self.queue.is_worth_attesting(verdicts.valid.len()) {
                    let message = ExecutionMessage::Attestations(verdicts.valid);
                    outbox.push(Effect::Broadcast(
                        self.context.group,
                        PeerMessage::Execution(message),
                    ));
                }
            }
            ExecutionInput::JobResult(result) => {
                self.state.apply_result(result);
                self.state.check_rules()?;
            }
            ExecutionInput::SetReady(is_ready) => {
                self.ready_height = is_ready.then_some(self.committed_height);
            }
            ExecutionInput::Peer(sender, message) => match message {
                ExecutionMessage::Headers(headers) => {
                    self.certifier.add_peer_headers(sender, headers, now)?;
                }
                ExecutionMessage::Attestations(digests) => {
                    self.queue.verdicts.insert_attestations(sender, &digests, now)
                }
                ExecutionMessage::RequestHeaders { first_height, last_height } => {
                    self.retransmission.queue_request(sender, first_height, last_height);
                }
            },
            ExecutionInput::Read { connection, call, read } => {
                let caller = Caller { connection, call };
                match self.reads.add_read(caller, read, &self.config, now, outbox) {
                    Ok(()) => self.compute_read_answers(outbox),
                    Err(cause) => caller.refuse_call(cause, outbox),
                }
            }
            ExecutionInput::Lookup { connection, call, lookup } => {
                self.lookups.add_lookup(
                    Caller { connection, call },
                    lookup,
                    LookupOrigin::Client,
                    &self.state,
                    outbox,
                );
            }
            ExecutionInput::Written(acknowledgement) => self.reads.open_window(&acknowledgement),
            ExecutionInput::Disconnected(connection) => {
                self.reads.remove_connection(connection);
                self.exports.remove_connection(connection);
                self.lookups.remove_connection(connection, outbox);
            }
            ExecutionInput::Source(input) => self.serve_added_group(input, outbox),
            // A group of the genesis has no final states, whatever a peer or a follower sends.
            ExecutionInput::Destination(_) => {}
            ExecutionInput::Install(snapshot) => self.install_snapshot(*snapshot)?,
            ExecutionInput::Stored(last_header) => {
                if last_header.height > self.state.height() {
                    self.replay = Some(Replay::new(last_header));
                }
            }
            ExecutionInput::Certified(certified) => {
                self.certificates.insert(certified.0.header.height, *certified);
            }
            ExecutionInput::StoredVerdicts(verdicts) => {
                if let Some(replay) = &mut self.replay {
                    replay.invalid_indexes.extend(verdicts);
                }
            }
        }
        Ok(())
    }

    fn serve_added_group(&mut self, input: SourceInput, outbox: &mut Outbox) {
        match input {
            SourceInput::Call { connection, call, request } => match request {
                SourceRequest::StreamBlocks(shards)
                    if shards.iter().all(|&shard| self.state.hosts_shard(shard)) =>
                {
                    self.exports.start_transfer(connection, call, shards)
                }
                SourceRequest::Snapshot { shard, offset } => {
                    self.exports.request_snapshot((connection, call), shard, offset, outbox)
                }
                SourceRequest::FinalProof(shard) => {
                    self.exports.request_proof((connection, call), shard)
                }
                SourceRequest::Lookup(lookup)
                    if lookup.iter_shards().all(|shard| self.state.is_shard_frozen(shard)) =>
                {
                    let (caller, origin) = (Caller { connection, call }, LookupOrigin::Destination);
                    self.lookups.add_lookup(caller, lookup, origin, &self.state, outbox);
                }
                SourceRequest::ReportReadiness(report) => {
                    if self.is_serving() && self.state.can_supply_shards(&report.definition) {
                        self.notify_frontends(FrontendNotice::DestinationReady(report), outbox);
                    }
                }
                SourceRequest::PruneHistory(prefixes) => self.apply_relayed_approvals(prefixes),
                SourceRequest::Lookup(_) | SourceRequest::StreamBlocks(_) => {
                    Caller { connection, call }.refuse_call(RefusalCause::Unavailable, outbox)
                }
            },
            SourceInput::Approved(prefixes) => self.apply_relayed_approvals(prefixes),
            SourceInput::Encoded { connection, call, shard, bytes } => {
                self.exports.add_encoding((connection, call), shard, bytes, outbox)
            }
        }
    }

    fn apply_relayed_approvals(&mut self, mut prefixes: Vec<HistoryPrefix>) {
        for prefix in prefixes.iter_mut().filter(|prefix| prefix.group == self.context.group) {
            prefix.end_height = prefix.end_height.min(self.config.max_relayed_retention_height);
        }
        self.state.approved_heights.raise_heights(prefixes);
    }

    fn queue_block(&mut self, block: CommittedBlock, now: Timestamp) -> Result<(), ExecutionError> {
        let (expected, actual) = (self.committed_height + 1, block.height);
        if actual > expected {
            return Err(ExecutionError::MissingBlock { expected, actual });
        }
        if actual == expected {
            self.committed_height = actual;
            self.certifier.record_commit(actual);
            let stored =
                self.replay.as_mut().and_then(|replay| replay.invalid_indexes.remove(&actual));
            let certified = self.certificates.get(&actual).map(|(_, indexes)| indexes.clone());
            self.queue.push_block(block, stored.or(certified), now);
        }
        Ok(())
    }

    /// Verifies the requests whose verdicts are overdue.
    fn spawn_verification_jobs(&mut self, now: Timestamp, outbox: &mut Outbox) {
        self.queue.verdicts.set_epoch(self.context.committees.get_epoch());
        // No attestation will come for the blocks of a catch-up.
        let deadline = if self.is_serving() { now } else { Timestamp::MAX };
        let overdue = self.queue.resolve_verdicts(deadline, |block| {
            self.certifier.confirm_signatures(block.height, &block.certified.requests)
        });
        let ReplicaContext { cluster_id, group, .. } = self.context;
        let verification_time = self.config.verification_time;
        for requests in overdue {
            let job_duration = verification_time * requests.len() as u32 / LATE_JOB_COUNT;
            let max_batch_size = compute_batch_size(job_duration, verification_time);
            for batch in split_into_batches(&requests, max_batch_size).map(<[_]>::to_vec) {
                let job = Job::new_urgent(move |_| {
                    let verdicts = verify_requests(&cluster_id, &batch);
                    ReplicaInput::Execution(ExecutionInput::LateVerdicts(verdicts))
                });
                outbox.push(Effect::Spawn(group, job));
            }
        }
    }

    /// Moves every block as far through the pipeline as it can go.
    fn advance_pipeline(
        &mut self,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> Result<(), ExecutionError> {
        self.spawn_verification_jobs(now, outbox);
        while let Some((block, verified)) = self.queue.pop_block() {
            let chain = self.context.committees.get_chain();
            let committees = chain.list_committees(block.certified.certificate.statement.epoch)?;
            self.executing_blocks.push_back(verified.clone());
            self.state.push_block(verified, committees, block.time, block.snapshot.is_some());
            self.ordering_snapshots.extend(block.snapshot.map(|snapshot| *snapshot));
        }
        self.exports.send_blocks(self.context.group, &mut self.state, outbox);
        while let Some(batch) = self.state.take_batch() {
            self.publish_batch(batch, now, outbox)?;
        }
        self.lookups.resume_lookups(&self.state, outbox);
        if self.needs_key_publication()
            && let Some(keys) = self.state.list_account_keys()
        {
            self.has_published_keys = true;
            let notice = FrontendNotice::Keys { changes: keys.into(), is_complete: true };
            self.notify_frontends(notice, outbox);
        }
        let needs_all_shards = self.needs_key_publication();
        let has_reader = |shard| needs_all_shards || self.reads.has_waiting_reads(shard);
        for job in self.state.take_jobs(self.config.min_events_per_thread, has_reader) {
            let to_input = |result| ReplicaInput::Execution(ExecutionInput::JobResult(result));
            let create_job = if job.is_critical() { Job::new_critical } else { Job::new_urgent };
            let job = create_job(move |deliver_early: DeliverEarly| {
                to_input(job.run(|result| deliver_early(to_input(result))))
            });
            outbox.push(Effect::Spawn(self.context.group, job));
        }
        Ok(())
    }

    fn needs_key_publication(&self) -> bool {
        !self.has_published_keys && self.replay.is_none()
    }

    fn publish_batch(
        &mut self,
        batch: ExecutedBatch,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> Result<(), ExecutionError> {
        let block = self.executing_blocks.pop_front().expect("each batch has a queued block");
        self.status.executed_event_count += batch.event_count;
        if !batch.key_changes.is_empty() {
            let changes = batch.key_changes.as_slice().into();
            self.notify_frontends(FrontendNotice::Keys { changes, is_complete: false }, outbox);
        }
        while let Some(execution) = self.state.take_snapshot() {
            let ordering = self.ordering_snapshots.pop_front().expect("ordering sent its part");
            self.uncertified_snapshots.push_back(Box::new(Snapshot { ordering, execution }));
        }
        let certified = self.certificates.extract_if(..=batch.header.height, |_, _| true).last();
        if self.replay.is_some() {
            return self.advance_replay(batch.header);
        }
        if let Some((_, (certificate, _))) = certified {
            return self.publish_certified_batch(block, batch, certificate, outbox);
        }

        let (header, batch) = (batch.header, Arc::new(batch));
        let operator = self.context.operator;
        let signature = OperatorSignature { operator, signature: self.context.sign(&header) };
        let signed = SignedHeader { header, signatures: vec![signature] };
        let needs_broadcast = self.unsent_headers.len() < MAX_CAUGHT_UP_HEADER_COUNT
            || !self.certifier.has_early_certificate(header.height);
        self.certifier.add_own_header(signed.clone(), now)?;
        self.exports.prove_states(&self.state);
        if self.is_serving() {
            if !batch.leaves.is_empty() {
                self.notify_frontends(FrontendNotice::Batch(batch.clone(), signature), outbox);
            }
            let mut verdicts = Verdicts::default();
            for (request, is_valid) in block.iter_requests() {
                verdicts.push_verdict(request.digest(), is_valid);
            }
            if !verdicts.is_empty() {
                self.notify_frontends(FrontendNotice::Verdicts(Arc::new(verdicts)), outbox);
            }
            self.unsent_headers.extend(needs_broadcast.then_some(signed));
        }
        self.uncertified.push_back(UncertifiedBatch { block, batch });
        self.compute_read_answers(outbox);
        Ok(())
    }

    /// A follower signs nothing, and only compares its result with the certified one.
    fn publish_certified_batch(
        &mut self,
        block: VerifiedBlock,
        batch: ExecutedBatch,
        certificate: SignedHeader,
        outbox: &mut Outbox,
    ) -> Result<(), ExecutionError> {
        let (own, expected, batch) = (batch.header, certificate.header, Arc::new(batch));
        if own != expected {
            return Err(Box::new(Divergence { own, expected }).into());
        }
        self.certifier.skip_to_height(own.height);
        if self.is_serving() && !batch.market_leaves.is_empty() {
            let signatures = certificate.signatures.as_slice().into();
            self.notify_frontends(
                FrontendNotice::CertifiedBatch(batch.clone(), signatures),
                outbox,
            );
        }
        self.uncertified.push_back(UncertifiedBatch { block, batch });
        self.store_batch(certificate, outbox);
        Ok(())
    }

    fn advance_replay(&mut self, header: Header) -> Result<(), ExecutionError> {
        self.skip_certification();
        // Only the newest checkpoint of the replay is worth writing.
        self.uncertified_snapshots.drain(..self.uncertified_snapshots.len().saturating_sub(1));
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
        }
        Ok(())
    }

    /// Treats every executed height as certified. History holds those batches or backfills them.
    fn skip_certification(&mut self) {
        self.certifier.skip_to_height(self.state.height());
        self.uncertified.clear();
        self.exports.discard_proofs();
    }

    fn install_snapshot(&mut self, snapshot: ExecutionSnapshot) -> Result<(), ExecutionError> {
        if snapshot.height > self.committed_height {
            self.committed_height = snapshot.height;
            self.queue.clear();
            self.executing_blocks.clear();
            self.ordering_snapshots.clear();
            self.uncertified_snapshots.clear();
            self.replay.take_if(|replay| replay.last_header.height <= snapshot.height);
            self.state.install_snapshot(snapshot)?;
            self.skip_certification();
            self.has_published_keys = false;
        }
        Ok(())
    }

    fn compute_read_answers(&mut self, outbox: &mut Outbox) {
        if self.is_serving() {
            self.reads.compute_answers(
                &self.state,
                self.committed_height,
                self.context.committees.get_epoch(),
                outbox,
            );
        } else {
            self.reads.expire_reads(Timestamp::MAX, outbox);
        }
    }

    /// Returns when to call again.
    fn broadcast_signatures(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        if self.unsent_headers.is_empty() {
            return None;
        }
        if now < self.next_broadcast_time {
            return Some(self.next_broadcast_time);
        }
        self.next_broadcast_time = now + self.config.certification_interval;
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
            self.next_verification_time = now + self.config.certification_interval;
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
        let interval = self.is_serving().then_some(self.config.certification_interval);
        self.retransmission.request_missing_headers(&self.certifier, interval, now, outbox)
    }

    fn store_batch(&mut self, certificate: SignedHeader, outbox: &mut Outbox) {
        let UncertifiedBatch { block, batch } =
            self.uncertified.pop_front().expect("each pending header has an uncertified batch");
        assert_eq!(batch.header, certificate.header);
        self.exports.add_certificate(&certificate, outbox);
        self.retransmission.cache_certificate(certificate.clone());
        let (leaves, tree, outcomes) = match Arc::try_unwrap(batch) {
            Ok(batch) => (batch.leaves, batch.tree, batch.outcomes),
            Err(shared) => (shared.leaves.clone(), shared.tree.clone(), shared.outcomes.clone()),
        };
        let derived = Some(super::DerivedFromLeaves { tree, outcomes });
        let (block, invalid_indexes) = (block.certified().clone(), block.invalid_indexes().into());
        let certified =
            Box::new(CertifiedBatch { certificate, block, leaves, invalid_indexes, derived });
        self.deliver_input(ReplicaInput::History(HistoryInput::Append(certified)), outbox);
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
        let frozen_count = self.state.count_frozen_shards();
        if std::mem::replace(&mut self.reported_frozen_count, frozen_count) < frozen_count {
            self.deliver_input(ReplicaInput::History(HistoryInput::ArchiveMove(height)), outbox);
        }
        let height = self.state.approved_heights.get_height(self.context.group);
        if std::mem::replace(&mut self.reported_approved_height, height) != height {
            let input = CheckpointInput::SetApprovedHeight(height);
            self.deliver_input(ReplicaInput::Checkpoint(input), outbox);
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
        let (previous_height, effect_count) = (self.state.height(), outbox.len());
        if let Err(error) = self.advance_pipeline(now, outbox) {
            self.halt_replica(&error, outbox);
            return None;
        }
        // Receipts and jobs leave first, unless the rest of the previous poll was postponed too.
        let is_urgent = self.state.height() > previous_height || outbox.len() > effect_count;
        self.is_postponed = is_urgent && !self.is_postponed;
        if self.is_postponed {
            return Some(now);
        }
        self.reads.expire_reads(now, outbox);
        self.compute_read_answers(outbox);
        self.status.answered_read_count += self.reads.send_answers(&self.context, outbox) as u64;
        let group = self.context.group;
        let deadlines = [
            self.reads.get_poll_deadline(now),
            self.executing_blocks.front().map(|_| now + PROGRESS_POLL_INTERVAL),
            self.exports.request_header(group, &self.state, now, outbox),
            self.broadcast_signatures(now, outbox),
            self.certify_batches(now, outbox),
            self.retransmission.answer_requests(&self.certifier, now, outbox),
            self.reporter.report_status(self.get_status(), now, |status| {
                outbox.push(Effect::Report(group, StageReport::Execution(Box::new(status))));
            }),
        ];
        self.store_certified_snapshots(outbox);
        self.report_progress(outbox);
        deadlines.into_iter().flatten().chain(self.queue.get_deadline()).min()
    }
}
