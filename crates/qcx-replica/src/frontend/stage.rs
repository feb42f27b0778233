//! The frontend stage. `handle` queues client messages, and `poll` processes all of them: logins
//! first, so that a login takes effect before the later messages of its connection.

mod calls;
mod follower;
mod submissions;
mod versions;

use super::admission::{Admission, Rank};
use super::deferral::Deferral;
use super::delivery::deliver_batch;
use super::routes::create_announcement;
use super::senders::Sender;
use super::sessions::Sessions;
use super::verifier::Verifier;
use super::{FrontendConfig, FrontendContext, FrontendInput, FrontendNotice, FrontendStatus};
use crate::execution::ExecutionInput;
use crate::ordering::{AdmittedRequest, OrderingInput};
use crate::shard_move::SourceInput;
use crate::stage::StageReport;
use crate::status_reporter::StatusReporter;
use crate::verification::Verdicts;
use crate::{ClockOffset, ConnectionId, Effect, Outbox, ReplicaInput, Stage};
use qcx_protocol::message::{
    ClientMessage, LoginStatement, Lookup, NodeMessage, RefusalCause, SharedLoginStatement,
    get_min_protocol_version,
};
use qcx_protocol::query::Read;
use qcx_protocol::signature::{SignatureDomain, SignedBytes};
use qcx_protocol::topology::ServedTopology;
use qcx_protocol::{
    AccountId, Digest, Epoch, GroupId, PublicKey, ShardId, Signature, SignedRequest, Timestamp,
    codec,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// The log clocks of a node's groups may differ by this much, which delays a read as long.
const MAX_GROUP_CLOCK_SKEW: Duration = Duration::from_millis(10);
/// The records of more requests would exceed the cache misses that a core can have in progress.
const RECORD_PREFETCH_DISTANCE: usize = 4;

pub struct Frontend {
    context: FrontendContext,
    config: FrontendConfig,
    sessions: Sessions,
    admission: Admission,
    verifier: Verifier,
    deferral: Deferral,
    challenge_rng: ChaCha20Rng,
    /// The epoch that every open connection has been sent.
    announced_epoch: Epoch,
    /// The earliest client protocol that can read the results of all of the node's shards.
    min_protocol_version: u32,
    /// The log clock offset that every group has been sent.
    shared_clock_offset: Option<ClockOffset>,
    /// In a follower: the groups that are not behind their sources.
    current_groups: Vec<GroupId>,
    queued_logins: Vec<(ConnectionId, PublicKey, Signature, Option<Box<SharedLoginStatement>>)>,
    /// `None` while its version is 0.
    topology: Option<Arc<ServedTopology>>,
    queued_messages: Vec<(ConnectionId, ClientMessage, Timestamp)>,
    /// Their sessions stay open until their queued messages are processed.
    closed_connections: Vec<ConnectionId>,
    status: FrontendStatus,
    reporter: StatusReporter<FrontendStatus>,
}

/// A request between its classification and the verification of its signature.
struct Submission {
    connection: ConnectionId,
    request: SignedRequest,
    received_at: Timestamp,
    group: GroupId,
    sender: Sender,
    rank: Rank,
    /// Whether the signature is valid, unless its verification is deferred.
    verdict: Option<bool>,
}

impl Frontend {
    /// `seed` must be secret and unique: it yields login challenges and batch coefficients.
    pub fn new(context: FrontendContext, config: FrontendConfig, seed: [u8; 32]) -> Self {
        let mut rng = ChaCha20Rng::from_seed(seed);
        Self {
            sessions: Sessions::default(),
            announced_epoch: context.committees.get_epoch(),
            min_protocol_version: get_min_protocol_version(context.genesis.get_initial_rules()),
            shared_clock_offset: None,
            admission: Admission::new(&context, config.clone()),
            challenge_rng: ChaCha20Rng::from_rng(&mut rng),
            verifier: Verifier {
                cluster_id: context.cluster_id,
                max_invalid_signatures: config.max_invalid_signatures,
                rng,
            },
            deferral: Deferral::new(config.max_deferred_requests),
            current_groups: Vec::new(),
            topology: None,
            queued_logins: Vec::new(),
            queued_messages: Vec::new(),
            closed_connections: Vec::new(),
            status: FrontendStatus::default(),
            reporter: StatusReporter::default(),
            context,
            config,
        }
    }

    pub fn get_status(&self) -> FrontendStatus {
        FrontendStatus {
            connection_count: self.sessions.connection_count() as u64,
            login_count: self.sessions.login_count() as u64,
            ..self.status
        }
    }

    fn open_connection(&mut self, connection: ConnectionId, now: Timestamp, outbox: &mut Outbox) {
        let challenge = Digest(self.challenge_rng.random());
        self.sessions.open(connection, challenge, self.min_protocol_version);
        let welcome = NodeMessage::Welcome {
            protocol_version: self.min_protocol_version,
            cluster_id: self.context.cluster_id,
            challenge,
            time: self.admission.get_log_time(now),
            committee_changes: self.context.committees.get_chain().changes().to_vec(),
        };
        outbox.push(Effect::SendToClient(connection, welcome));
        self.send_topology([connection], outbox);
        let messages = self.admission.routes.iter_announcements();
        outbox.extend(messages.map(|message| Effect::SendToClient(connection, message)));
    }

    fn send_to_all_clients(&self, message: NodeMessage, outbox: &mut Outbox) {
        outbox.push(Effect::SendToClients(self.sessions.list_connections(), message));
    }

    fn announce_start(&mut self, group: GroupId, outbox: &mut Outbox) {
        if self.admission.routes.record_start(group) {
            self.send_to_all_clients(create_announcement(group), outbox);
        }
    }

    fn set_topology(&mut self, topology: Arc<ServedTopology>, outbox: &mut Outbox) {
        let previous =
            std::mem::replace(&mut self.topology, (topology.version > 0).then_some(topology));
        if self.topology != previous {
            self.send_topology(self.sessions.list_connections(), outbox);
        }
    }

    fn announce_committee(&mut self, outbox: &mut Outbox) {
        let chain = self.context.committees.get_chain();
        self.admission.committees = chain.clone();
        if std::mem::replace(&mut self.announced_epoch, chain.epoch()) < chain.epoch() {
            let message = NodeMessage::CommitteeChanged(chain.changes().to_vec());
            let connections = self.sessions.list_connections().into_iter();
            outbox.extend(connections.map(|id| Effect::SendToClient(id, message.clone())));
        }
    }

    fn evict_connection(
        &mut self,
        connection: ConnectionId,
        description: String,
        outbox: &mut Outbox,
    ) {
        if self.sessions.close(connection) {
            self.status.evicted_connection_count += 1;
            outbox.push(Effect::SendToClient(connection, NodeMessage::Error { description }));
            outbox.push(Effect::DisconnectClient(connection));
        }
    }

    /// A client samples one clock for each node, so all groups follow the most advanced one.
    fn share_clock_offset(&mut self, source: GroupId, offset: ClockOffset, outbox: &mut Outbox) {
        if self
            .shared_clock_offset
            .is_none_or(|shared| offset - shared > MAX_GROUP_CLOCK_SKEW.into())
        {
            self.shared_clock_offset = Some(offset);
            for &group in self.context.groups.iter().filter(|&&group| group != source) {
                let input = ReplicaInput::Ordering(OrderingInput::NodeClockOffset(offset));
                outbox.push(Effect::Deliver(group, input));
            }
        }
    }

    fn handle_notice(
        &mut self,
        group: GroupId,
        notice: FrontendNotice,
        now: Timestamp,
        outbox: &mut Outbox,
    ) {
        match notice {
            FrontendNotice::Load(load) => {
                self.admission.set_load(group, load, now);
                if self.admission.take_shedding_report(group) {
                    let input = ReplicaInput::Ordering(OrderingInput::Shedding);
                    outbox.push(Effect::Deliver(group, input));
                }
                if load.is_clock_synchronized {
                    self.share_clock_offset(group, load.clock_offset, outbox);
                }
            }
            FrontendNotice::CommitteeChanged => self.announce_committee(outbox),
            FrontendNotice::DiskFull(is_full) => self.admission.set_disk_full(group, is_full),
            FrontendNotice::DestinationReady(report) => {
                self.admission.routes.record_readiness(group, *report, now)
            }
            FrontendNotice::Keys { changes, is_complete } => {
                self.admission.apply_key_changes(group, &changes, is_complete);
                self.apply_rules_changes(&changes, outbox);
                if is_complete {
                    self.announce_start(group, outbox);
                }
            }
            FrontendNotice::MirroredKeys { changes, is_complete } => {
                self.admission.apply_key_changes(group, &changes, is_complete);
                self.apply_rules_changes(&changes, outbox);
            }
            FrontendNotice::Started => self.announce_start(group, outbox),
            FrontendNotice::MoveAnnounced => {
                if self.admission.routes.record_notice(group, now) {
                    self.send_to_all_clients(NodeMessage::MoveAnnounced(group), outbox);
                }
            }
            FrontendNotice::Dropped(requests) => {
                for &(digest, received_at) in requests.iter() {
                    self.deferral.remove_dropped_request(
                        digest,
                        received_at,
                        &mut self.admission.senders,
                    );
                }
            }
            FrontendNotice::Refused(cause, requests) => {
                for &(connection, digest) in requests.iter() {
                    if self.sessions.get(connection).is_some() {
                        self.refuse_request(connection, digest, cause, outbox);
                    }
                }
            }
            FrontendNotice::Verdicts(verdicts) => self.refuse_deferred_failures(&verdicts, outbox),
            FrontendNotice::FollowerCurrent(is_current) => {
                self.set_group_current(group, is_current)
            }
            FrontendNotice::CertifiedBatch(batch, signatures) => {
                self.deliver_market_leaves(&batch, &signatures, outbox);
            }
            FrontendNotice::Batch(batch, signature) => {
                self.admission.record_batch(group, &batch, now);
                // A login that arrived before the batch must receive the batch's leaves.
                self.process_logins(outbox);
                let leaf_count = deliver_batch(&batch, signature, &mut self.sessions, outbox);
                self.status.delivered_leaf_count += leaf_count as u64;
            }
        }
    }

    fn process_logins(&mut self, outbox: &mut Outbox) {
        self.sessions.prefetch_keys(self.queued_logins.iter().map(|login| login.1));
        let logins: Vec<_> = (std::mem::take(&mut self.queued_logins).into_iter())
            .filter_map(|(connection, key, signature, shared)| {
                let session = self.sessions.get(connection)?;
                let statement = self.create_login_statement(session.challenge);
                let message = match shared {
                    // The signature is then invalid unless it covers this connection's challenge.
                    Some(mut shared) => {
                        shared.challenges[statement.operator.index()] = statement.challenge;
                        codec::encode(&shared)
                    }
                    None => codec::encode(&statement),
                };
                let is_new = !self.sessions.is_logged_in(connection, &key);
                is_new.then_some((connection, key, signature, message))
            })
            .collect();
        let items: Vec<_> = (logins.iter())
            .map(|&(connection, key, signature, ref message)| {
                (connection, SignedBytes { key, message, signature })
            })
            .collect();
        let verdicts =
            self.verifier.verify_signatures(SignatureDomain::Login, &items, &mut self.sessions);
        for ((connection, SignedBytes { key, .. }), is_valid) in items.into_iter().zip(verdicts) {
            if is_valid {
                self.sessions.add_login(connection, key);
            } else {
                let description = format!("the login signature of key {key} is invalid");
                self.evict_connection(connection, description, outbox);
            }
        }
        while self.sessions.login_count() > self.config.max_logins
            && let Some(connection) = self.sessions.find_eviction_candidate()
        {
            let description = format!("logins exceed max_logins ({})", self.config.max_logins);
            self.evict_connection(connection, description, outbox);
        }
    }

    /// Answers or forwards the queued calls, and returns the queued requests that pass the limits.
    fn process_messages(&mut self, now: Timestamp, outbox: &mut Outbox) -> Vec<Submission> {
        let mut messages = std::mem::take(&mut self.queued_messages);
        let mut submissions = Vec::with_capacity(messages.len());
        let accounts = Vec::from_iter(messages.iter().map(|(_, message, _)| match message {
            ClientMessage::Submit(request) | ClientMessage::SubmitCopy { request, .. } => {
                request.account
            }
            _ => AccountId(0),
        }));
        let slots = self.admission.senders.find_accounts(&accounts);
        let mut later_slots = slots.iter().flatten();
        let first_slots = later_slots.by_ref().take(RECORD_PREFETCH_DISTANCE);
        first_slots.for_each(|&slot| self.admission.senders.prefetch_record(slot));
        for ((connection, message, received_at), &slot) in messages.drain(..).zip(&slots) {
            if let Some(&later_slot) = later_slots.next() {
                self.admission.senders.prefetch_record(later_slot);
            }
            let (request, group) = match message {
                ClientMessage::Submit(request) => (request, None),
                ClientMessage::SubmitCopy { group, request } => (request, Some(group)),
                message => {
                    self.process_call(connection, message, now, outbox);
                    continue;
                }
            };
            let result = self.admission.classify_request(
                connection,
                &request,
                group,
                slot,
                &self.sessions,
                now,
            );
            let Some(session) = self.sessions.get_mut(connection) else { continue };
            match result {
                Ok((group, sender)) => {
                    if !session.has_account && matches!(sender, Sender::Account(_)) {
                        session.has_account = true;
                        outbox.push(Effect::MarkAccountClient(connection));
                    }
                    submissions.push(Submission {
                        connection,
                        request,
                        received_at,
                        group,
                        sender,
                        rank: Rank::default(),
                        verdict: None,
                    });
                }
                Err(cause) => self.refuse_request(connection, request.digest(), cause, outbox),
            }
        }
        self.queued_messages = messages;
        submissions
    }
}

impl Stage for Frontend {
    type Input = FrontendInput;

    fn handle(&mut self, input: FrontendInput, now: Timestamp, outbox: &mut Outbox) {
        match input {
            FrontendInput::Connected(connection) => self.open_connection(connection, now, outbox),
            FrontendInput::Disconnected(connection) => self.closed_connections.push(connection),
            FrontendInput::Notice(group, notice) => self.handle_notice(group, notice, now, outbox),
            FrontendInput::Topology { served, retired_groups } => {
                self.admission.routes.retired_groups = retired_groups;
                self.set_topology(served, outbox);
            }
            FrontendInput::Message(connection, message) => match message {
                ClientMessage::Login { key, signature } => {
                    self.queued_logins.push((connection, key, signature, None));
                }
                ClientMessage::SharedLogin { key, statement, signature } => {
                    self.queued_logins.push((connection, key, signature, Some(statement)));
                }
                ClientMessage::SubscribeMarket { shard, is_enabled } => {
                    let is_hosted = self.admission.routes.find_group(shard).is_ok();
                    self.sessions.set_subscription(connection, shard, is_enabled && is_hosted);
                }
                ClientMessage::SetDelivery(mode) => {
                    if let Some(session) = self.sessions.get_mut(connection) {
                        session.delivery_mode = mode;
                    }
                }
                ClientMessage::Hello { protocol_version } => {
                    self.answer_hello(connection, protocol_version, outbox);
                }
                ClientMessage::Submit(request) | ClientMessage::SubmitCopy { request, .. }
                    if request.has_legacy_format() && self.min_protocol_version > 1 =>
                {
                    self.evict_outdated_client(connection, 1, outbox);
                }
                message => self.queued_messages.push((connection, message, now)),
            },
        }
    }

    /// On return, every request passed to `handle` has been admitted or refused.
    fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        self.admission.senders.remove_idle_approvals(self.config.approved_limit, now);
        self.process_logins(outbox);
        self.deferral.remove_expired_requests(&mut self.admission.senders, now);
        let mut submissions = self.process_messages(now, outbox);
        self.shed_load(&mut submissions, now, outbox);
        self.defer_verifications(&mut submissions, outbox);
        self.verify_approvals(&mut submissions, outbox);
        self.verify_entries(&mut submissions, outbox);
        self.verify_requests(&mut submissions);
        self.forward_requests(submissions, outbox);
        for connection in self.closed_connections.drain(..) {
            self.sessions.close(connection);
        }
        for (connection, group) in self.sessions.closed_readers.drain(..) {
            let input = ExecutionInput::Disconnected(connection);
            outbox.push(Effect::Deliver(group, ReplicaInput::Execution(input)));
        }
        let group = *self.context.groups.first()?;
        self.reporter.report_status(self.get_status(), now, |status| {
            outbox.push(Effect::Report(group, StageReport::Frontend(Box::new(status))));
        })
    }
}
