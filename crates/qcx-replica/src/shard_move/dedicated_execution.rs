//! The execution stage of a dedicated group. Consensus runs from the node's start, and execution
//! starts when the shard's state arrives.

use super::source_link::{SourceLink, refuse_call};
use super::{DedicatedInput, FinalState, FinalStateError, LoadedState};
use crate::checkpoints::CheckpointInput;
use crate::execution::{Execution, ExecutionConfig, ExecutionInput, ExecutionSnapshot, GroupState};
use crate::history::LookupInput;
use crate::ordering::OrderingInput;
use crate::{Effect, Job, Outbox, ReplicaContext, ReplicaError, ReplicaInput, Stage};
use qcx_engine::HistoryExtent;
use qcx_protocol::message::{FeedRange, Lookup, RefusalCause};
use qcx_protocol::{ShardId, Timestamp, codec};
use qcx_storage::Disk;
use qcx_storage::final_state::write_final_state_file;
use std::sync::Arc;
use std::time::Duration;

const CHECKPOINT_FETCH_INTERVAL: Duration = Duration::from_secs(2);

pub struct DedicatedExecution {
    context: ReplicaContext,
    config: ExecutionConfig,
    disk: Arc<dyn Disk>,
    shard: ShardId,
    /// `None` until there is a final state or a checkpoint.
    execution: Option<Execution>,
    /// For `execution`.
    early_inputs: Vec<ExecutionInput>,
    /// Set while `early_inputs` holds blocks. A peer's checkpoint replaces an unreachable source node.
    checkpoint_fetch_at: Option<Timestamp>,
    /// Shows which outcomes and updates are in the source group's history.
    source_extent: Option<HistoryExtent>,
    is_final_state_stored: bool,
    link: SourceLink,
    has_started: bool,
}

impl DedicatedExecution {
    pub fn new(
        context: ReplicaContext,
        config: ExecutionConfig,
        disk: Arc<dyn Disk>,
        shard: ShardId,
        snapshot: Option<ExecutionSnapshot>,
    ) -> Result<Self, ReplicaError> {
        let execution = snapshot
            .map(|snapshot| Execution::new(context.clone(), config.clone(), Some(snapshot)));
        Ok(Self {
            execution: execution.transpose()?,
            early_inputs: Vec::new(),
            checkpoint_fetch_at: None,
            source_extent: None,
            is_final_state_stored: false,
            link: SourceLink::new(context.clone(), shard),
            has_started: false,
            context,
            config,
            disk,
            shard,
        })
    }

    fn spawn_job(
        &self,
        compute_input: impl FnOnce() -> DedicatedInput + Send + 'static,
        outbox: &mut Outbox,
    ) {
        let job = Job::new_blocking(|| {
            ReplicaInput::Execution(ExecutionInput::Dedicated(compute_input()))
        });
        outbox.push(Effect::Spawn(self.context.group, job));
    }

    /// Verifies `unstored_bytes`, or else the stored final state.
    fn load_state(&self, unstored_bytes: Option<Vec<u8>>, outbox: &mut Outbox) {
        let (context, disk, shard) = (self.context.clone(), self.disk.clone(), self.shard);
        let load = move || {
            let state = match &unstored_bytes {
                Some(bytes) => codec::decode(bytes)?,
                None => FinalState::read_from_disk(&*disk)?,
            };
            let engine =
                state.restore_engine(&context.genesis, &context.committees.get_chain(), shard)?;
            Ok(Box::new(LoadedState { engine, unstored_bytes }))
        };
        self.spawn_job(|| DedicatedInput::Loaded(load()), outbox);
    }

    fn start_execution(&mut self, state: GroupState, now: Timestamp, outbox: &mut Outbox) {
        let mut execution = Execution::from_state(self.context.clone(), self.config.clone(), state);
        for input in self.early_inputs.drain(..) {
            execution.handle(input, now, outbox);
        }
        (self.execution, self.checkpoint_fetch_at) = (Some(execution), None);
    }

    fn handle_own_input(&mut self, input: DedicatedInput, now: Timestamp, outbox: &mut Outbox) {
        let shard = self.shard;
        match input {
            DedicatedInput::Message(message) => {
                if let Some(bytes) = self.link.handle_message(*message, now, outbox) {
                    tracing::info!(%shard, size = bytes.len(), "downloaded the final state");
                    self.load_state(Some(bytes), outbox);
                }
            }
            DedicatedInput::Written(acknowledgement) => self.link.open_window(&acknowledgement),
            DedicatedInput::Disconnected => self.link.handle_disconnection(now, outbox),
            DedicatedInput::Loaded(Ok(loaded)) => {
                let LoadedState { engine, unstored_bytes } = *loaded;
                tracing::info!(%shard, sequence = engine.sequence(), "verified the final state");
                // Under an earlier clock, the engine would find every request expired.
                let input = ReplicaInput::Ordering(OrderingInput::MoveTime(engine.time()));
                outbox.push(Effect::Deliver(self.context.group, input));
                self.source_extent = Some(engine.get_history_extent());
                if self.execution.is_none() {
                    let state = GroupState::from_final_state(&self.context.genesis, engine);
                    self.start_execution(state, now, outbox);
                }
                self.is_final_state_stored = unstored_bytes.is_none();
                // Execution does not wait for the write, because the source group keeps the state.
                if let Some(bytes) = unstored_bytes {
                    let disk = self.disk.clone();
                    self.spawn_job(
                        move || DedicatedInput::Stored(write_final_state_file(&*disk, &bytes)),
                        outbox,
                    );
                }
            }
            DedicatedInput::Loaded(Err(FinalStateError::Missing)) => self.link.start_download(now),
            DedicatedInput::Loaded(Err(error)) => {
                tracing::error!(%shard, %error, "cannot load the final state; fetching it again");
                self.link.retry_download(now);
            }
            DedicatedInput::Stored(Ok(())) => self.is_final_state_stored = true,
            DedicatedInput::Stored(Err(error)) => {
                outbox.push(Effect::Halt(format!(
                    "cannot store the final state of shard {shard}: {error}"
                )));
            }
        }
    }

    fn handle_early_input(&mut self, input: ExecutionInput, now: Timestamp, outbox: &mut Outbox) {
        match input {
            ExecutionInput::Read { connection, call, .. }
            | ExecutionInput::Lookup { connection, call, .. } => {
                refuse_call((connection, call), RefusalCause::Unavailable, outbox);
            }
            // Execution requests missing signatures, and computes missing verdicts.
            ExecutionInput::Peer(..)
            | ExecutionInput::Verdicts(_)
            | ExecutionInput::Disconnected(_) => {}
            ExecutionInput::Install(snapshot) => {
                match GroupState::restore(&self.context.genesis, *snapshot) {
                    Ok(state) => self.start_execution(state, now, outbox),
                    Err(error) => outbox.push(Effect::Halt(format!(
                        "group {}: cannot restore the checkpoint: {error}",
                        self.context.group
                    ))),
                }
            }
            ExecutionInput::Execute(_) => {
                self.checkpoint_fetch_at.get_or_insert(now + CHECKPOINT_FETCH_INTERVAL);
                self.early_inputs.push(input);
            }
            _ => self.early_inputs.push(input),
        }
    }

    /// Redirects the authorized lookups of the source group's history, from `first_index` on.
    fn redirect_lookups(&mut self, first_index: usize, outbox: &mut Outbox) {
        let is_lookup = |effect: &mut Effect| {
            matches!(effect, Effect::Deliver(_, ReplicaInput::Lookup(LookupInput::Lookup { .. })))
        };
        for effect in Vec::from_iter(outbox.extract_if(first_index.., is_lookup)) {
            let Effect::Deliver(
                _,
                ReplicaInput::Lookup(LookupInput::Lookup { connection, call, ref lookup, .. }),
            ) = effect
            else {
                continue;
            };
            match self.source_extent.as_ref().map(|extent| select_source_part(lookup, extent)) {
                Some(Some(lookup)) => self.link.queue_lookup(connection, call, lookup, outbox),
                Some(None) => outbox.push(effect),
                None => refuse_call((connection, call), RefusalCause::Unavailable, outbox),
            }
        }
    }
}

/// Returns the part of `lookup` that begins before the move. A client asks again for the rest.
fn select_source_part(lookup: &Lookup, source_extent: &HistoryExtent) -> Option<Lookup> {
    let is_before_move =
        |account, first_index: u64| first_index.max(1) <= source_extent.get_feed_index(account);
    let is_in_source = match *lookup {
        Lookup::Outcome { account, authorizer, number, .. } => {
            source_extent.is_number_used(account, authorizer, number)
        }
        Lookup::AccountFeed { account, first_index, .. } => {
            is_before_move(Some(account), first_index)
        }
        Lookup::MarketFeed { first_index, .. } => is_before_move(None, first_index),
        Lookup::Feeds(ref ranges) => {
            let is_selected = |range: &FeedRange| {
                is_before_move(range.reader.map(|reader| reader.account), range.first_index)
            };
            let ranges = Vec::from_iter(ranges.iter().copied().filter(is_selected));
            return (!ranges.is_empty()).then_some(Lookup::Feeds(ranges));
        }
    };
    is_in_source.then(|| lookup.clone())
}

impl Stage for DedicatedExecution {
    type Input = ExecutionInput;

    fn handle(&mut self, input: ExecutionInput, now: Timestamp, outbox: &mut Outbox) {
        let first_index = outbox.len();
        if let ExecutionInput::Disconnected(connection) = input {
            self.link.remove_connection(connection);
        }
        match (input, &mut self.execution) {
            (ExecutionInput::Dedicated(input), _) => self.handle_own_input(input, now, outbox),
            (input, Some(execution)) => execution.handle(input, now, outbox),
            (input, None) => self.handle_early_input(input, now, outbox),
        }
        self.redirect_lookups(first_index, outbox);
    }

    fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        if !std::mem::replace(&mut self.has_started, true) {
            self.load_state(None, outbox);
        }
        let first_index = outbox.len();
        let deadline = self.execution.as_mut().and_then(|execution| {
            execution.set_final_state_missing(!self.is_final_state_stored);
            execution.poll(now, outbox)
        });
        self.redirect_lookups(first_index, outbox);
        if self.checkpoint_fetch_at.is_some_and(|time| time <= now) {
            self.checkpoint_fetch_at = Some(now + CHECKPOINT_FETCH_INTERVAL);
            let input = ReplicaInput::Checkpoint(CheckpointInput::Fetch { committed_height: 0 });
            outbox.push(Effect::Deliver(self.context.group, input));
        }
        [deadline, self.checkpoint_fetch_at, self.link.send_calls(now, outbox)]
            .into_iter()
            .flatten()
            .min()
    }
}
