//! The execution stage of an added group. Consensus runs from the node's start, and execution
//! starts when the states of all its shards have arrived.

use super::final_state::{check_destination, restore_stored_engines};
use super::source_link::{SourceLink, refuse_call};
use super::{DestinationInput, FinalState, FinalStateError, LoadedShard, SourceInput};
use crate::checkpoints::CheckpointInput;
use crate::execution::{
    Execution, ExecutionConfig, ExecutionError, ExecutionInput, ExecutionSnapshot, GroupState,
};
use crate::history::LookupInput;
use crate::ordering::OrderingInput;
use crate::{Effect, Job, Outbox, ReplicaContext, ReplicaError, ReplicaInput, Stage};
use qcx_engine::{HistoryExtent, ShardEngine};
use qcx_protocol::message::{FeedRange, Lookup, RefusalCause};
use qcx_protocol::shard_move::GroupDefinition;
use qcx_protocol::{GroupId, ShardId, Timestamp, codec};
use qcx_storage::Disk;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

const CHECKPOINT_FETCH_INTERVAL: Duration = Duration::from_secs(2);

pub struct DestinationExecution {
    context: ReplicaContext,
    config: ExecutionConfig,
    disk: Arc<dyn Disk>,
    definition: Arc<GroupDefinition>,
    /// `None` until there are all final states or a checkpoint.
    execution: Option<Execution>,
    /// For `execution`.
    early_inputs: Vec<ExecutionInput>,
    /// Set while `early_inputs` holds blocks. A peer's checkpoint replaces an unreachable source node.
    checkpoint_fetch_at: Option<Timestamp>,
    /// Shows which outcomes and updates of each shard precede its move.
    source_extents: BTreeMap<ShardId, HistoryExtent>,
    /// The shards that wait for the others.
    downloaded: BTreeMap<ShardId, (ShardEngine, FinalState)>,
    is_final_state_stored: bool,
    /// By source group.
    links: BTreeMap<GroupId, SourceLink>,
    has_started: bool,
}

impl DestinationExecution {
    pub fn new(
        context: ReplicaContext,
        config: ExecutionConfig,
        disk: Arc<dyn Disk>,
        definition: Arc<GroupDefinition>,
        snapshot: Option<ExecutionSnapshot>,
    ) -> Result<Self, ReplicaError> {
        let state = snapshot.map(|snapshot| GroupState::restore(&context.genesis, snapshot));
        let state = state.transpose().map_err(ExecutionError::from)?;
        let create_link = |source| (source, SourceLink::new(context.clone(), source));
        Ok(Self {
            execution: state
                .map(|state| Execution::from_state(context.clone(), config.clone(), state)),
            early_inputs: Vec::new(),
            checkpoint_fetch_at: None,
            source_extents: BTreeMap::new(),
            downloaded: BTreeMap::new(),
            is_final_state_stored: false,
            links: definition.list_sources().into_iter().map(create_link).collect(),
            has_started: false,
            context,
            config,
            disk,
            definition,
        })
    }

    fn get_link(&mut self, source: GroupId) -> &mut SourceLink {
        self.links.get_mut(&source).expect("each source group has a link")
    }

    fn get_shard_link(&mut self, shard: ShardId) -> &mut SourceLink {
        self.get_link(self.definition.find_source(shard).expect("the group has the shard"))
    }

    fn spawn_job(
        &self,
        compute_input: impl FnOnce() -> DestinationInput + Send + 'static,
        outbox: &mut Outbox,
    ) {
        let job = Job::new_blocking(|| {
            ReplicaInput::Execution(ExecutionInput::Destination(compute_input()))
        });
        outbox.push(Effect::Spawn(self.context.group, job));
    }

    fn read_stored_states(&self, outbox: &mut Outbox) {
        let (context, disk, definition) =
            (self.context.clone(), self.disk.clone(), self.definition.clone());
        let read = move || {
            let committees = context.committees.get_chain();
            let engines =
                restore_stored_engines(&*disk, &context.genesis, &committees, context.group)?;
            engines.into_iter().map(|engine| LoadedShard::new(engine, &definition)).collect()
        };
        self.spawn_job(move || DestinationInput::Read(read()), outbox);
    }

    fn verify_download(&self, shard: ShardId, bytes: Vec<u8>, outbox: &mut Outbox) {
        let (context, definition) = (self.context.clone(), self.definition.clone());
        let verify = move || {
            let state: FinalState = codec::decode(&bytes)?;
            let engine = state.restore_engine(&context.genesis, &context.committees.get_chain())?;
            if engine.shard() != shard {
                return Err(FinalStateError::Unproven(shard));
            }
            Ok(Box::new((LoadedShard::new(engine, &definition)?, state)))
        };
        self.spawn_job(move || DestinationInput::Downloaded(shard, verify()), outbox);
    }

    fn accept_shard(&mut self, loaded: LoadedShard, outbox: &mut Outbox) -> ShardEngine {
        let LoadedShard { engine, extent } = loaded;
        let shard = engine.shard();
        tracing::info!(%shard, sequence = engine.sequence(), "verified the final state");
        // Under an earlier clock, the engine would find every request expired.
        let input = ReplicaInput::Ordering(OrderingInput::MoveTime(engine.time()));
        outbox.push(Effect::Deliver(self.context.group, input));
        self.source_extents.insert(shard, extent);
        engine
    }

    /// Does nothing if a checkpoint has started execution.
    fn start_from_engines(
        &mut self,
        engines: Vec<ShardEngine>,
        now: Timestamp,
        outbox: &mut Outbox,
    ) {
        if self.execution.is_none() {
            let ReplicaContext { genesis, group, .. } = &self.context;
            self.start_execution(GroupState::from_engines(genesis, *group, engines), now, outbox);
        }
    }

    fn start_execution(&mut self, state: GroupState, now: Timestamp, outbox: &mut Outbox) {
        let mut execution = Execution::from_state(self.context.clone(), self.config.clone(), state);
        for input in self.early_inputs.drain(..) {
            execution.handle(input, now, outbox);
        }
        (self.execution, self.checkpoint_fetch_at) = (Some(execution), None);
    }

    fn handle_own_input(&mut self, input: DestinationInput, now: Timestamp, outbox: &mut Outbox) {
        let group = self.context.group;
        match input {
            DestinationInput::Message(source, message) => {
                if let Some((shard, bytes)) =
                    self.get_link(source).handle_message(*message, now, outbox)
                {
                    tracing::info!(%shard, size = bytes.len(), "downloaded the final state");
                    self.verify_download(shard, bytes, outbox);
                }
            }
            DestinationInput::Written(source, acknowledgement) => {
                self.get_link(source).open_window(&acknowledgement)
            }
            DestinationInput::Disconnected(source) => {
                self.get_link(source).handle_disconnection(now, outbox)
            }
            DestinationInput::Read(Ok(shards)) => {
                let engines = shards.into_iter().map(|loaded| self.accept_shard(loaded, outbox));
                let engines = engines.collect();
                self.start_from_engines(engines, now, outbox);
                self.is_final_state_stored = true;
            }
            DestinationInput::Read(Err(error @ FinalStateError::WrongGroup { .. })) => {
                outbox.push(Effect::Halt(format!("group {group}: {error}")));
            }
            DestinationInput::Read(Err(error)) => {
                if !matches!(error, FinalStateError::Missing) {
                    tracing::error!(%group, %error, "cannot load the final states; fetching them again");
                }
                for shard in self.definition.clone().iter_shards() {
                    self.get_shard_link(shard).start_download(shard, now);
                }
            }
            DestinationInput::Downloaded(shard, Ok(download)) => {
                let (loaded, state) = *download;
                let engine = self.accept_shard(loaded, outbox);
                self.downloaded.insert(shard, (engine, state));
                if self.downloaded.len() == self.definition.shards.len() {
                    let (engines, states): (_, Vec<_>) =
                        std::mem::take(&mut self.downloaded).into_values().unzip();
                    self.start_from_engines(engines, now, outbox);
                    // Execution does not wait for the write, because the source groups keep the states.
                    let disk = self.disk.clone();
                    let write = move || FinalState::write_all(&*disk, group, &states);
                    self.spawn_job(move || DestinationInput::Stored(write()), outbox);
                }
            }
            DestinationInput::Downloaded(shard, Err(error)) => {
                tracing::error!(%shard, %error, "cannot load the final state; fetching it again");
                self.get_shard_link(shard).retry_download(shard, now);
            }
            DestinationInput::Stored(Ok(())) => self.is_final_state_stored = true,
            DestinationInput::Stored(Err(error)) => {
                let cause = format!("cannot store the final states of group {group}: {error}");
                outbox.push(Effect::Halt(cause));
            }
        }
    }

    fn handle_early_input(&mut self, input: ExecutionInput, now: Timestamp, outbox: &mut Outbox) {
        match input {
            ExecutionInput::Read { connection, call, .. }
            | ExecutionInput::Lookup { connection, call, .. }
            | ExecutionInput::Source(SourceInput::Call { connection, call, .. }) => {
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

    /// Redirects the authorized lookups of the source groups' history, from `first_index` on.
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
            match self.select_source_part(lookup) {
                Ok(Some((source, lookup))) => {
                    self.get_link(source).queue_lookup(connection, call, lookup, outbox)
                }
                Ok(None) => outbox.push(effect),
                Err(cause) => refuse_call((connection, call), cause, outbox),
            }
        }
    }

    /// Returns the part of `lookup` that begins in one source group. A client asks again for the rest.
    fn select_source_part(
        &self,
        lookup: &Lookup,
    ) -> Result<Option<(GroupId, Lookup)>, RefusalCause> {
        let get_extent = |shard| self.source_extents.get(&shard).ok_or(RefusalCause::Unavailable);
        let find_feed_source = |shard, account, first_index: u64| {
            let is_before_move = first_index.max(1) <= get_extent(shard)?.get_feed_index(account);
            Ok(self.definition.find_source(shard).filter(|_| is_before_move))
        };
        let source = match *lookup {
            Lookup::Outcome { shard, account, authorizer, number, .. } => {
                let is_before_move = get_extent(shard)?.is_number_used(account, authorizer, number);
                self.definition.find_source(shard).filter(|_| is_before_move)
            }
            Lookup::AccountFeed { shard, account, first_index, .. } => {
                find_feed_source(shard, Some(account), first_index)?
            }
            Lookup::MarketFeed { shard, first_index } => {
                find_feed_source(shard, None, first_index)?
            }
            Lookup::Feeds(ref ranges) => {
                let (mut first_source, mut selected) = (None, Vec::new());
                for &range @ FeedRange { shard, reader, first_index, .. } in ranges {
                    let account = reader.map(|reader| reader.account);
                    if let Some(source) = find_feed_source(shard, account, first_index)?
                        && *first_source.get_or_insert(source) == source
                    {
                        selected.push(range);
                    }
                }
                return Ok(first_source.map(|source| (source, Lookup::Feeds(selected))));
            }
        };
        Ok(source.map(|source| (source, lookup.clone())))
    }
}

impl LoadedShard {
    fn new(engine: ShardEngine, definition: &GroupDefinition) -> Result<Self, FinalStateError> {
        check_destination(&engine, definition)?;
        Ok(Self { extent: engine.get_history_extent(), engine })
    }
}

impl Stage for DestinationExecution {
    type Input = ExecutionInput;

    fn handle(&mut self, input: ExecutionInput, now: Timestamp, outbox: &mut Outbox) {
        let first_index = outbox.len();
        if let ExecutionInput::Disconnected(connection) = input {
            self.links.values_mut().for_each(|link| link.remove_connection(connection));
        }
        match (input, &mut self.execution) {
            (ExecutionInput::Destination(input), _) => self.handle_own_input(input, now, outbox),
            (input, Some(execution)) => execution.handle(input, now, outbox),
            (input, None) => self.handle_early_input(input, now, outbox),
        }
        self.redirect_lookups(first_index, outbox);
    }

    fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        if !std::mem::replace(&mut self.has_started, true) {
            self.read_stored_states(outbox);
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
        let link_deadlines = self.links.values_mut().map(|link| link.send_calls(now, outbox));
        link_deadlines.chain([deadline, self.checkpoint_fetch_at]).flatten().min()
    }
}
