//! The execution stage of an added group. Consensus runs from the node's start, and execution
//! starts when the states of all its shards have arrived.

use super::confirmation::{Confirmation, UNCONFIRMED_MARKER};
use super::download::{Download, FileServer};
use super::final_state::{check_destination, restore_engines};
use super::mirror::{FinalShard, Mirror};
use super::source_link::{SourceLink, refuse_call};
use super::transfer::Transfer;
use super::{
    DestinationInput, FinalState, FinalStateError, FinalStateMessage, LoadedShard, SourceInput,
};
use crate::checkpoints::CheckpointInput;
use crate::execution::{
    Execution, ExecutionConfig, ExecutionError, ExecutionInput, ExecutionSnapshot, GroupState,
};
use crate::follower::FollowerMessage;
use crate::frontend::FrontendNotice;
use crate::ordering::OrderingInput;
use crate::stage::StageReport;
use crate::{Effect, Job, Outbox, PeerMessage, ReplicaContext, ReplicaError, ReplicaInput, Stage};
use qcx_engine::HistoryExtent;
use qcx_protocol::message::{FeedRange, Lookup, RefusalCause};
use qcx_protocol::shard_move::{GroupDefinition, ReadinessReport, SourceRequest};
use qcx_protocol::{Digest, GroupId, OperatorId, ShardId, Timestamp};
use qcx_storage::names::FileName;
use qcx_storage::{Disk, MemoryDisk};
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
    final_shards: BTreeMap<ShardId, FinalShard>,
    /// By source group, until its shards are in `final_shards`.
    transfers: BTreeMap<GroupId, Transfer>,
    /// Whether the frontends have the keys of all mirrors, and so can admit copies of requests.
    has_published_keys: bool,
    /// Of the final states' snapshots, once they are stored and trusted.
    stored_digest: Option<Digest>,
    confirmation: Option<Confirmation>,
    /// Replaces `transfers` once a source group reports a lost move.
    download: Option<Download>,
    file_server: FileServer,
    /// By source group.
    links: BTreeMap<GroupId, SourceLink>,
    /// The last value of `StageReport::AwaitingMove`.
    is_reported_waiting: bool,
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
            final_shards: BTreeMap::new(),
            transfers: BTreeMap::new(),
            has_published_keys: false,
            stored_digest: None,
            confirmation: None,
            download: None,
            file_server: FileServer::default(),
            links: definition.list_sources().into_iter().map(create_link).collect(),
            is_reported_waiting: false,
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

    fn spawn_job(
        &self,
        compute_input: impl FnOnce() -> DestinationInput + Send + 'static,
        outbox: &mut Outbox,
    ) {
        let job = Job::new_blocking(|| compute_input().into());
        outbox.push(Effect::Spawn(self.context.group, job));
    }

    fn read_stored_states(&self, outbox: &mut Outbox) {
        let (context, disk, definition) =
            (self.context.clone(), self.disk.clone(), self.definition.clone());
        let is_successor = self.config.is_successor;
        let read = move || {
            if is_successor {
                disk.open_writer(UNCONFIRMED_MARKER)?;
            } else if disk.list_files()?.iter().any(|name| name == UNCONFIRMED_MARKER) {
                return Err(FinalStateError::Missing);
            }
            let states = FinalState::read_all(&*disk, context.group)?;
            let (digest, committees) =
                (FinalState::hash_snapshots(&states), context.committees.get_chain());
            let engines = restore_engines(states, &context.genesis, &committees, context.group)?;
            let shards = engines.into_iter().map(|(engine, tree)| {
                check_destination(&engine, &definition)?;
                Ok(LoadedShard { extent: engine.get_history_extent(), engine, tree })
            });
            Ok((shards.collect::<Result<_, FinalStateError>>()?, digest))
        };
        self.spawn_job(move || DestinationInput::Read(read()), outbox);
    }

    fn notify_frontends(&self, notice: FrontendNotice, outbox: &mut Outbox) {
        outbox.push(Effect::NotifyFrontends(self.context.group, notice));
    }

    /// Starts execution, unless a checkpoint has. `shards` are all of the group, in order.
    fn accept_shards(&mut self, shards: Vec<LoadedShard>, now: Timestamp, outbox: &mut Outbox) {
        let (group, mut engines) = (self.context.group, Vec::new());
        tracing::info!(%group, shard_count = shards.len(), "verified the final states");
        for LoadedShard { engine, tree, extent } in shards {
            // Under an earlier clock, the engine would find every request expired.
            let input = ReplicaInput::Ordering(OrderingInput::MoveTime(engine.time()));
            outbox.push(Effect::Deliver(group, input));
            self.source_extents.insert(engine.shard(), extent);
            engines.push((engine, tree));
        }
        if self.execution.is_none() {
            let state = GroupState::from_hashed_engines(&self.context.genesis, group, engines);
            let has_keys = std::mem::take(&mut self.has_published_keys);
            self.start_execution(state, now, outbox);
            if let Some(execution) = self.execution.as_mut().filter(|_| has_keys) {
                execution.skip_key_publication();
                self.notify_frontends(FrontendNotice::Started, outbox);
            }
        }
    }

    /// Returns when to call again.
    fn advance_transfers(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        if self.transfers.is_empty() {
            return None;
        }
        self.transfers.retain(|_, transfer| {
            let Some(shards) = transfer.take_final_shards() else { return true };
            self.final_shards
                .extend(shards.into_iter().map(|shard| (shard.snapshot.shard(), shard)));
            false
        });
        if self.transfers.is_empty() {
            self.finish_transfers(now, outbox);
            return None;
        }
        let needs_keys = self.publish_keys(outbox);
        let deadlines = self.transfers.iter_mut().filter_map(|(source, transfer)| {
            if !needs_keys {
                transfer.spawn_job(outbox);
            }
            transfer.send_calls(self.links.get_mut(source)?, now, outbox)
        });
        deadlines.min()
    }

    /// Gives the frontends all keys once every mirror is loaded, and again after one has restarted.
    /// Returns whether that waits only for running jobs.
    fn publish_keys(&mut self, outbox: &mut Outbox) -> bool {
        let mirrors = self.transfers.values().map(Transfer::get_mirror);
        let loaded = mirrors.map(|mirror| mirror.filter(|mirror| mirror.is_loaded()));
        let Some(mirrors) = loaded.collect::<Option<Vec<_>>>().filter(|_| self.execution.is_none())
        else {
            self.has_published_keys = false;
            return false;
        };
        if !self.has_published_keys && mirrors.iter().all(|mirror| mirror.is_idle()) {
            let final_keys =
                self.final_shards.values().flat_map(|shard| shard.loaded.engine.list_keys());
            let changes =
                mirrors.into_iter().flat_map(Mirror::iter_keys).chain(final_keys).collect();
            self.notify_frontends(
                FrontendNotice::MirroredKeys { changes, is_complete: true },
                outbox,
            );
            self.has_published_keys = true;
        }
        !self.has_published_keys
    }

    /// Execution does not wait for the write, because the source groups keep the states.
    fn finish_transfers(&mut self, now: Timestamp, outbox: &mut Outbox) {
        let shards = std::mem::take(&mut self.final_shards).into_values();
        let (shards, states): (_, Vec<_>) = shards
            .map(|FinalShard { loaded, snapshot, proof }| (loaded, (snapshot, proof)))
            .unzip();
        self.accept_shards(shards, now, outbox);
        let (disk, group) = (self.disk.clone(), self.context.group);
        let write =
            move || {
                let states = states.into_iter().map(|(snapshot, (certificate, proof))| {
                    FinalState { certificate, proof, snapshot: snapshot.encode().into() }
                });
                let states = Vec::from_iter(states);
                FinalState::write_all(&*disk, group, &states)?;
                disk.remove_file(UNCONFIRMED_MARKER)?;
                Ok(FinalState::hash_snapshots(&states))
            };
        self.spawn_job(move || DestinationInput::Stored(write()), outbox);
    }

    fn start_download(&mut self) {
        tracing::info!(group = %self.context.group, "fetching the final states from the peers");
        self.transfers.clear();
        self.final_shards.clear();
        self.has_published_keys = false;
        self.download = Some(Download::new(self.context.operator, self.definition.shards.len()));
    }

    fn handle_peer_message(
        &mut self,
        peer: OperatorId,
        message: FinalStateMessage,
        outbox: &mut Outbox,
    ) {
        let offset = match (message, &mut self.download) {
            (FinalStateMessage::RequestOffer, _) => None,
            (FinalStateMessage::RequestChunk { offset }, _) => Some(offset),
            (_, None) => return,
            (FinalStateMessage::Offer(offer), Some(download)) => {
                return download.add_offer(peer, offer);
            }
            (FinalStateMessage::Chunk { offset, bytes }, Some(download)) => {
                if let Some((file, digest)) = download.add_chunk(peer, offset, &bytes) {
                    self.store_downloaded_file(file, digest, outbox);
                }
                return;
            }
        };
        if let Some(digest) = self.stored_digest {
            let (caller, file) = ((self.context.group, peer), (self.disk.clone(), digest));
            self.file_server.read_reply(caller, file, offset, outbox);
        }
    }

    fn store_downloaded_file(&self, file: Vec<u8>, expected: Digest, outbox: &mut Outbox) {
        let (context, disk) = (self.context.clone(), self.disk.clone());
        let store = move || {
            let (copy, group) = (MemoryDisk::new(), context.group);
            copy.replace_file(&FileName::FinalState.to_string(), file);
            let states = FinalState::read_all(&copy, group)?;
            let actual = FinalState::hash_snapshots(&states);
            if actual != expected {
                return Err(FinalStateError::WrongDigest { expected, actual });
            }
            let committees = context.committees.get_chain();
            restore_engines(states.clone(), &context.genesis, &committees, group)?;
            let result = FinalState::write_all(&*disk, group, &states);
            Ok(result.and_then(|()| disk.remove_file(UNCONFIRMED_MARKER)))
        };
        self.spawn_job(move || DestinationInput::Downloaded(store()), outbox);
    }

    fn record_source_digest(
        &mut self,
        (source, digest): (OperatorId, Digest),
        now: Timestamp,
        outbox: &mut Outbox,
    ) {
        let Some(mut confirmation) = self.confirmation.take() else { return };
        match confirmation.record_digest(source, digest) {
            Ok(false) => self.confirmation = Some(confirmation),
            Ok(true) => {
                self.accept_shards(confirmation.shards, now, outbox);
                let disk = self.disk.clone();
                let confirm =
                    move || disk.remove_file(UNCONFIRMED_MARKER).map(|()| confirmation.digest);
                self.spawn_job(move || DestinationInput::Stored(confirm()), outbox);
            }
            Err(cause) => {
                outbox.push(Effect::Halt(format!("group {}: {cause}", self.context.group)))
            }
        }
    }

    /// The report is this operator's signature of the readiness certificate.
    fn report_readiness(&mut self, source: GroupId, outbox: &mut Outbox) {
        let mut mirrors = self.transfers.values().map(Transfer::get_mirror);
        if self.has_published_keys && mirrors.all(|mirror| mirror.is_some_and(Mirror::is_current)) {
            let definition = (*self.definition).clone();
            let report = ReadinessReport { signature: self.context.sign(&definition), definition };
            self.get_link(source).send_call(SourceRequest::ReportReadiness(report.into()), outbox);
        }
    }

    /// Without a state, only the mirrors show that the shards still trade in their source groups.
    fn report_waiting(&mut self, outbox: &mut Outbox) {
        let mut mirrors = self.transfers.values().map(Transfer::get_mirror);
        let is_waiting = self.execution.is_none()
            && self.transfers.len() == self.links.len()
            && mirrors.all(|mirror| mirror.is_some_and(Mirror::precedes_move));
        if std::mem::replace(&mut self.is_reported_waiting, is_waiting) != is_waiting {
            outbox.push(Effect::Report(self.context.group, StageReport::AwaitingMove(is_waiting)));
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
                if let Some(link) = self.links.get_mut(&source)
                    && let Some(message) = link.handle_message(*message, outbox)
                    && let Some(transfer) = self.transfers.get_mut(&source)
                {
                    transfer.handle_message(message, link, outbox);
                }
            }
            DestinationInput::Awaiting(source) => self.report_readiness(source, outbox),
            DestinationInput::Written(source, acknowledgement) => {
                self.get_link(source).open_window(&acknowledgement)
            }
            DestinationInput::Disconnected(source) => {
                self.get_link(source).handle_disconnection(outbox);
                self.transfers
                    .get_mut(&source)
                    .into_iter()
                    .for_each(Transfer::handle_disconnection);
            }
            DestinationInput::Read(Ok((shards, digest))) if self.config.is_successor => {
                tracing::info!(%group, "waiting for two sources to confirm the final states");
                self.confirmation = Some(Confirmation::new(shards, digest));
            }
            DestinationInput::Read(Ok((shards, digest))) => {
                self.accept_shards(shards, now, outbox);
                self.stored_digest = Some(digest);
            }
            DestinationInput::SourceDigest(source, digest) => {
                self.record_source_digest((source, digest), now, outbox);
            }
            DestinationInput::DigestRequested(follower) => {
                if let Some(digest) = self.stored_digest {
                    let message = PeerMessage::Follower(FollowerMessage::FinalStateDigest(digest));
                    outbox.push(Effect::SendToFollower(group, Box::new((follower, message))));
                }
            }
            DestinationInput::Read(Err(error @ FinalStateError::WrongGroup { .. })) => {
                outbox.push(Effect::Halt(format!("group {group}: {error}")));
            }
            DestinationInput::Read(Err(error)) if self.context.follower_sources.is_some() => {
                let cause = match error {
                    FinalStateError::Missing => "they are missing or corrupt".to_owned(),
                    error => error.to_string(),
                };
                outbox.push(Effect::Halt(format!(
                    "cannot load the final states of group {group}: {cause}. Copy {} and any *.recovered from \
                     that group's directory at a source into this follower's",
                    qcx_storage::names::FileName::FinalState
                )));
            }
            DestinationInput::Read(Err(error)) => {
                if !matches!(error, FinalStateError::Missing) {
                    tracing::error!(%group, %error, "cannot load the final states; fetching them again");
                }
                for &source in self.links.keys() {
                    let transfer =
                        Transfer::new(self.context.clone(), self.definition.clone(), source);
                    self.transfers.insert(source, transfer);
                }
            }
            DestinationInput::Mirrored(source, _, Err(FinalStateError::LostMove(_)))
                if self.transfers.contains_key(&source) =>
            {
                self.start_download()
            }
            DestinationInput::Peer(peer, message) => {
                self.handle_peer_message(peer, message, outbox)
            }
            DestinationInput::Reply(peer, reply) => {
                self.file_server.send_reply((group, peer), reply, outbox)
            }
            DestinationInput::Downloaded(Ok(Ok(()))) => {
                self.download = None;
                self.read_stored_states(outbox);
            }
            DestinationInput::Downloaded(Err(error)) => {
                tracing::warn!(%group, %error, "a peer has sent invalid final states");
                self.download.iter_mut().for_each(Download::reject_file);
            }
            DestinationInput::Mirrored(source, call, result) => {
                let transfer = self.transfers.get_mut(&source);
                let changes = transfer.map(|transfer| transfer.apply_result(call, result));
                if let Some(changes) = changes.filter(|changes| !changes.is_empty())
                    && self.has_published_keys
                    && self.execution.is_none()
                {
                    let notice = FrontendNotice::MirroredKeys {
                        changes: changes.into(),
                        is_complete: false,
                    };
                    self.notify_frontends(notice, outbox);
                }
            }
            DestinationInput::Stored(Ok(digest)) => self.stored_digest = Some(digest),
            DestinationInput::Stored(Err(error)) | DestinationInput::Downloaded(Ok(Err(error))) => {
                let cause = format!("cannot store the final states of group {group}: {error}");
                outbox.push(Effect::Halt(cause));
            }
        }
    }

    fn handle_early_input(&mut self, input: ExecutionInput, now: Timestamp, outbox: &mut Outbox) {
        match input {
            ExecutionInput::Source(SourceInput::Call {
                request: SourceRequest::PruneHistory(_),
                ..
            }) => self.early_inputs.push(input),
            ExecutionInput::Read { connection, call, .. }
            | ExecutionInput::Lookup { connection, call, .. }
            | ExecutionInput::Source(SourceInput::Call { connection, call, .. }) => {
                refuse_call((connection, call), RefusalCause::Unavailable, outbox);
            }
            // Execution requests missing signatures, and computes missing verdicts.
            ExecutionInput::Peer(..)
            | ExecutionInput::JobQueued(_)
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
        for effect in outbox.split_off(first_index) {
            let client_call = match &effect {
                Effect::Deliver(_, ReplicaInput::Lookup(input)) => input.get_call(),
                _ => None,
            };
            let Some((connection, call, lookup)) = client_call else {
                outbox.push(effect);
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

impl Stage for DestinationExecution {
    type Input = ExecutionInput;

    fn handle(&mut self, input: ExecutionInput, now: Timestamp, outbox: &mut Outbox) {
        let first_index = outbox.len();
        if let ExecutionInput::Disconnected(connection) = input {
            self.links.values_mut().for_each(|link| link.remove_connection(connection, outbox));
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
        let transfer_deadline = self.advance_transfers(now, outbox);
        let first_index = outbox.len();
        let deadline = self.execution.as_mut().and_then(|execution| {
            execution.set_final_state_missing(self.stored_digest.is_none());
            execution.poll(now, outbox)
        });
        self.redirect_lookups(first_index, outbox);
        if self.checkpoint_fetch_at.is_some_and(|time| time <= now) {
            self.checkpoint_fetch_at = Some(now + CHECKPOINT_FETCH_INTERVAL);
            let input = ReplicaInput::Checkpoint(CheckpointInput::Fetch { committed_height: 0 });
            outbox.push(Effect::Deliver(self.context.group, input));
        }
        for link in self.links.values_mut() {
            link.send_lookups(outbox);
            if let Some(execution) = &self.execution
                && !self.source_extents.is_empty()
            {
                link.send_approvals(execution.approved_heights(), &self.source_extents, outbox);
            }
        }
        self.report_waiting(outbox);
        let request_deadline = (self.confirmation.as_mut())
            .map(|confirmation| confirmation.request_digests(self.context.group, now, outbox));
        let download_deadline = (self.download.as_mut())
            .and_then(|download| download.send_requests(self.context.group, now, outbox));
        [deadline, transfer_deadline, self.checkpoint_fetch_at, request_deadline, download_deadline]
            .into_iter()
            .flatten()
            .min()
    }
}
