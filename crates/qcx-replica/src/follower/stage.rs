//! Hands execution the certified blocks in order: first those of local history, then the sources'.

use super::sources::{PROGRESS_LIFETIME, Sources};
use super::verification::{VerifiedRecords, verify_records};
use super::{FollowerInput, FollowerMessage};
use crate::checkpoints::CheckpointInput;
use crate::execution::{CertifiedBatch, ExecutionInput};
use crate::frontend::FrontendNotice;
use crate::history::StoredHistory;
use crate::ordering::{
    BlockSummary, CheckpointPlanner, CommittedBlock, OrderingInput, OrderingSnapshot,
    OrderingStatus,
};
use crate::stage::StageReport;
use crate::status_reporter::StatusReporter;
use crate::{Effect, Job, Outbox, PeerMessage, ReplicaContext, ReplicaInput, Stage};
use qcx_protocol::committee::CertifiedCommitteeChange;
use qcx_protocol::{Epoch, Height, OperatorId, QUORUM, Timestamp};
use qcx_sequencer::RequestKey;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// Bounds the blocks that wait for execution or for history.
const MAX_BACKLOG_EVENT_COUNT: u64 = 400_000;
/// In the backlog and in the lag at which a checkpoint is faster, a block counts as this many events.
const EVENTS_PER_BLOCK: u64 = 50;
const MIN_CHECKPOINT_LAG: Height = 64;

#[derive(Debug, thiserror::Error)]
enum FollowerError {
    #[error(
        "the certified batch at height {0} does not continue this follower's chain. After a \
         disaster recovery, copy committee.toml and recoveries.toml from an operator; otherwise \
         restart with an empty data directory"
    )]
    BrokenChain(Height),
    #[error(
        "the committee has changed up to epoch {0}, possibly by a disaster recovery; copy \
         committee.toml and recoveries.toml from an operator, and restart"
    )]
    PossibleRecovery(Epoch),
}

pub(crate) struct Following {
    context: ReplicaContext,
    sources: Sources,
    /// `None` once the replay of local history has ended.
    local_history: Option<Arc<StoredHistory>>,
    /// After the last block that execution has received. Only `planner` has the current schedule.
    state: OrderingSnapshot,
    planner: CheckpointPlanner,
    /// The latest one at the start, when the node has checked its files for abandoned batches.
    initial_epoch: Epoch,
    executed_height: Height,
    stored_height: Height,
    /// The height and the event count of each block that is not both executed and stored.
    backlog: VecDeque<(Height, u64)>,
    is_verifying: bool,
    is_downloading: bool,
    /// Whether a source lacks the next batch, or its committee is no longer trusted.
    needs_checkpoint: bool,
    /// A height of the sources that execution has not reached, and when they had it.
    pending_target: Option<(Height, Timestamp)>,
    /// Until this time, execution has what the sources had at most `PROGRESS_LIFETIME` ago.
    current_until: Timestamp,
    is_current: bool,
    next_probe_at: Timestamp,
    reporter: StatusReporter<OrderingStatus>,
    is_halted: bool,
}

impl Following {
    pub fn new(
        context: ReplicaContext,
        state: OrderingSnapshot,
        history: Arc<StoredHistory>,
    ) -> Self {
        Self {
            sources: Sources::new(&context),
            local_history: Some(history),
            planner: CheckpointPlanner::new(state.schedule, context.genesis.checkpoint_interval),
            initial_epoch: context.committees.get_epoch(),
            executed_height: 0,
            stored_height: 0,
            backlog: VecDeque::new(),
            is_verifying: false,
            is_downloading: false,
            needs_checkpoint: false,
            pending_target: None,
            current_until: Timestamp::ZERO,
            is_current: false,
            next_probe_at: Timestamp::ZERO,
            reporter: StatusReporter::default(),
            is_halted: false,
            context,
            state,
        }
    }

    fn deliver_input(&self, input: ReplicaInput, outbox: &mut Outbox) {
        outbox.push(Effect::Deliver(self.context.group, input));
    }

    fn handle_input(
        &mut self,
        input: OrderingInput,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> Result<(), FollowerError> {
        match input {
            OrderingInput::Follower(FollowerInput::Message(source, message)) => {
                return self.handle_message(source, message, now, outbox);
            }
            OrderingInput::Follower(FollowerInput::Verified(records)) => {
                return self.apply_records(records, now, outbox);
            }
            OrderingInput::Executed { height, .. } => self.executed_height = height,
            OrderingInput::Stored { height } => self.stored_height = height,
            OrderingInput::SetDownloading(is_active) => self.is_downloading = is_active,
            OrderingInput::Install(snapshot) if snapshot.height > self.state.height => {
                let interval = self.context.genesis.checkpoint_interval;
                self.planner = CheckpointPlanner::new(snapshot.schedule, interval);
                (self.state, self.needs_checkpoint) = (*snapshot, false);
                self.backlog.clear();
            }
            // The other inputs concern only a replica that votes.
            _ => {}
        }
        Ok(())
    }

    fn handle_message(
        &mut self,
        source: OperatorId,
        message: FollowerMessage,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> Result<(), FollowerError> {
        match message {
            FollowerMessage::Progress { height, committee_changes } => {
                self.apply_committee_changes(&committee_changes)?;
                let next_height = self.local_history.is_none().then_some(self.state.height + 1);
                self.sources.record_progress((source, height), next_height, now, outbox);
            }
            FollowerMessage::CommitteeChanges(changes) => self.apply_committee_changes(&changes)?,
            FollowerMessage::Batches { records, .. } if records.is_empty() => {
                self.needs_checkpoint = true;
            }
            FollowerMessage::Batches { first_height, records } => {
                self.sources.queue_response(source, first_height, records, now);
            }
            FollowerMessage::Probe { .. }
            | FollowerMessage::Subscribe { .. }
            | FollowerMessage::Credit { .. }
            | FollowerMessage::RequestFinalStateDigest
            | FollowerMessage::FinalStateDigest(_) => {}
        }
        Ok(())
    }

    /// A disaster recovery changes three seats, and may abandon batches that this follower has stored.
    fn apply_committee_changes(
        &mut self,
        changes: &[CertifiedCommitteeChange],
    ) -> Result<(), FollowerError> {
        if changes.is_empty() {
            return Ok(());
        }
        let mut chain = Arc::unwrap_or_clone(self.context.committees.get_chain());
        // The changes before an invalid one count.
        _ = chain.apply_changes(changes);
        let known_epoch = self.state.epoch.max(self.initial_epoch);
        if self.state.height > 0 && chain.epoch() >= known_epoch + QUORUM as Epoch {
            return Err(FollowerError::PossibleRecovery(chain.epoch()));
        }
        _ = self.context.committees.apply_changes(chain.changes());
        Ok(())
    }

    fn apply_records(
        &mut self,
        VerifiedRecords { source, first_height, result }: VerifiedRecords,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> Result<(), FollowerError> {
        self.is_verifying = false;
        if first_height != self.state.height + 1 {
            return Ok(());
        }
        let batches = result.unwrap_or_else(|error| {
            tracing::warn!(?source, first_height, %error, "ignoring an invalid batch");
            source.inspect(|&source| self.sources.suspend_source(source, now));
            Vec::new()
        });
        self.local_history.take_if(|_| batches.is_empty());
        let committees = self.context.committees.get_chain();
        let min_epoch = committees.find_oldest_trusted_epoch(committees.epoch());
        for batch in batches {
            // Retired keys can forge a batch. Each epoch begins with a checkpoint.
            self.needs_checkpoint = source.is_some() && batch.certificate.header.epoch < min_epoch;
            if self.needs_checkpoint {
                break;
            }
            self.deliver_block(batch, outbox)?;
        }
        Ok(())
    }

    /// Repeats the merge of the arrival logs, which checks the fair order.
    fn deliver_block(
        &mut self,
        CertifiedBatch { certificate, block: certified, invalid_indexes, .. }: CertifiedBatch,
        outbox: &mut Outbox,
    ) -> Result<(), FollowerError> {
        let (state, header) = (&mut self.state, certificate.header);
        let (height, epoch, requests) = (header.height, header.epoch, &certified.requests);
        if certified.block.parent != state.block
            || !(requests.iter().map(RequestKey::from))
                .eq(certified.block.apply_to_sequencer(&mut state.sequencer))
        {
            return Err(FollowerError::BrokenChain(height));
        }
        state.cut = certified.block.compute_cut(&state.cut);
        (state.height, state.block) = (height, certified.certificate.block());
        if std::mem::replace(&mut state.epoch, epoch) != epoch {
            let notice = FrontendNotice::CommitteeChanged;
            outbox.push(Effect::NotifyFrontends(self.context.group, notice));
        }
        let (time, request_count) = (state.sequencer.horizon(), requests.len() as u64);
        let event_count = requests.iter().map(|request| request.event_count() as u64).sum();
        let summary = BlockSummary { time, epoch, request_count, event_count };
        let snapshot = (self.planner)
            .record_block(self.context.genesis.checkpoint_interval, summary, None)
            .then(|| {
                Box::new(OrderingSnapshot { schedule: self.planner.schedule, ..state.clone() })
            });
        self.backlog.push_back((height, event_count + EVENTS_PER_BLOCK));
        for input in [
            ExecutionInput::Certified(Box::new((certificate, invalid_indexes))),
            ExecutionInput::Execute(CommittedBlock { height, time, certified, snapshot }),
        ] {
            self.deliver_input(ReplicaInput::Execution(input), outbox);
        }
        Ok(())
    }

    fn start_verification(&mut self, outbox: &mut Outbox) {
        let finished_height = self.executed_height.min(self.stored_height);
        while self.backlog.pop_front_if(|(height, _)| *height <= finished_height).is_some() {}
        let event_count: u64 = self.backlog.iter().map(|&(_, event_count)| event_count).sum();
        if self.is_verifying || self.is_downloading || event_count >= MAX_BACKLOG_EVENT_COUNT {
            return;
        }
        let (first_height, history) = (self.state.height + 1, self.local_history.clone());
        let response = self.sources.take_records(first_height, outbox);
        if response.is_none() && history.is_none() {
            return;
        }
        let (context, (source, records)) = (self.context.clone(), response.unzip());
        let job = Job::new_blocking(move || {
            // After a failed read, the sources supply the batch.
            let read_local = || history?.read_records(first_height..Height::MAX).ok();
            let records = records.or_else(read_local).unwrap_or_default();
            let verified = verify_records(&context, source, first_height, &records);
            ReplicaInput::Ordering(OrderingInput::Follower(FollowerInput::Verified(verified)))
        });
        self.is_verifying = true;
        outbox.push(Effect::Spawn(self.context.group, job));
    }

    fn probe_sources(&mut self, now: Timestamp, outbox: &mut Outbox) {
        let message = FollowerMessage::Probe { epoch: self.context.committees.get_epoch() };
        outbox.push(Effect::Broadcast(self.context.group, PeerMessage::Follower(message)));
        let committed_height = self.state.height;
        let lag =
            self.sources.find_target_height(now).unwrap_or(0).saturating_sub(committed_height);
        let max_lag = self.context.genesis.checkpoint_interval / EVENTS_PER_BLOCK;
        let max_lag = if self.needs_checkpoint { 0 } else { max_lag.max(MIN_CHECKPOINT_LAG) };
        if lag > max_lag && self.local_history.is_none() {
            let input = CheckpointInput::Fetch { committed_height };
            self.deliver_input(ReplicaInput::Checkpoint(input), outbox);
        }
    }

    fn update_currency(&mut self, now: Timestamp, outbox: &mut Outbox) {
        self.pending_target.take_if(|(_, time)| now >= *time + PROGRESS_LIFETIME);
        if self.pending_target.is_none() {
            self.pending_target = self.sources.find_target_height(now).map(|height| (height, now));
        }
        let is_reached = |&mut (height, _): &mut (Height, _)| height <= self.executed_height;
        if let Some((_, time)) = self.pending_target.take_if(is_reached) {
            self.current_until = time + PROGRESS_LIFETIME;
        }
        let is_current = now < self.current_until && self.sources.list_heights(now).count() > 0;
        if std::mem::replace(&mut self.is_current, is_current) == is_current {
            return;
        }
        tracing::info!(group = %self.context.group, is_current, "the follower's state changed");
        let notice = FrontendNotice::FollowerCurrent(is_current);
        outbox.push(Effect::NotifyFrontends(self.context.group, notice));
        if is_current {
            self.deliver_input(ReplicaInput::Execution(ExecutionInput::SetReady(true)), outbox);
        }
    }

    fn report_status(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        let mut status = OrderingStatus {
            is_following: self.is_current,
            epoch: self.state.epoch,
            view: self.state.block.view,
            committed_height: self.state.height,
            ..OrderingStatus::default()
        };
        for (source, height) in self.sources.list_heights(now) {
            let operator = &mut status.operators[source.index()];
            (operator.is_responsive, operator.committed_height) = (true, height);
        }
        self.reporter.report_status(status, now, |status| {
            outbox
                .push(Effect::Report(self.context.group, StageReport::Ordering(Box::new(status))));
        })
    }
}

impl Stage for Following {
    type Input = OrderingInput;

    fn handle(&mut self, input: OrderingInput, now: Timestamp, outbox: &mut Outbox) {
        if !self.is_halted
            && let Err(error) = self.handle_input(input, now, outbox)
        {
            self.is_halted = true;
            outbox.push(Effect::Halt(format!("group {}: {error}", self.context.group)));
        }
    }

    fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        if self.is_halted {
            return None;
        }
        self.start_verification(outbox);
        if now >= self.next_probe_at {
            self.next_probe_at = now + PROBE_INTERVAL;
            self.probe_sources(now, outbox);
        }
        self.update_currency(now, outbox);
        self.report_status(now, outbox).into_iter().chain([self.next_probe_at]).min()
    }
}
