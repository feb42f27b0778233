//! The frontend stage. `handle` queues client messages, and `poll` processes all of them: logins
//! first, so that a login takes effect before the later messages of its connection.

use super::admission::{Admission, Rank};
use super::deferral::Deferral;
use super::delivery::deliver_batch;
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
use crate::{ConnectionId, Effect, Outbox, ReplicaInput, Stage};
use qcx_protocol::message::{
    ClientMessage, LoginStatement, Lookup, NodeMessage, PROTOCOL_VERSION, RefusalCause,
};
use qcx_protocol::query::{Query, Read};
use qcx_protocol::signature::{SignatureDomain, SignedBytes};
use qcx_protocol::{
    Digest, Epoch, GroupId, PublicKey, ShardId, Signature, SignedRequest, Timestamp, codec,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use std::collections::BTreeMap;

/// Under `call_limit`, this many ranges of a lookup count as one more call.
const FEED_RANGES_PER_CALL: usize = 4;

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
    queued_logins: Vec<(ConnectionId, PublicKey, Signature)>,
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
            admission: Admission::new(&context, config.clone()),
            challenge_rng: ChaCha20Rng::from_rng(&mut rng),
            verifier: Verifier {
                cluster_id: context.cluster_id,
                max_invalid_signatures: config.max_invalid_signatures,
                rng,
            },
            deferral: Deferral::new(config.max_deferred_requests),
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
        self.sessions.open(connection, challenge);
        let welcome = NodeMessage::Welcome {
            protocol_version: PROTOCOL_VERSION,
            cluster_id: self.context.cluster_id,
            challenge,
            time: self.admission.get_log_time(now),
            committee_changes: self.context.committees.get_chain().changes().to_vec(),
        };
        outbox.push(Effect::SendToClient(connection, welcome));
        self.announce_moved_shards(connection, outbox);
    }

    fn announce_moved_shards(&self, connection: ConnectionId, outbox: &mut Outbox) {
        let messages =
            self.admission.iter_moved_shards().map(|shard| NodeMessage::ShardMoved { shard });
        outbox.extend(messages.map(|message| Effect::SendToClient(connection, message)));
    }

    fn announce_committee(&mut self, outbox: &mut Outbox) {
        let chain = self.context.committees.get_chain();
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

    fn handle_notice(
        &mut self,
        group: GroupId,
        notice: FrontendNotice,
        now: Timestamp,
        outbox: &mut Outbox,
    ) {
        match notice {
            FrontendNotice::Load(load) => self.admission.set_load(group, load),
            FrontendNotice::CommitteeChanged => self.announce_committee(outbox),
            FrontendNotice::DiskFull(is_full) => self.admission.set_disk_full(group, is_full),
            FrontendNotice::Keys { changes, is_complete } => {
                self.admission.apply_key_changes(group, &changes, is_complete);
                if is_complete && group.get_dedicated_shard().is_some() {
                    for connection in self.sessions.list_connections() {
                        self.announce_moved_shards(connection, outbox);
                    }
                }
            }
            FrontendNotice::Verdicts(verdicts) => self.refuse_deferred_failures(&verdicts, outbox),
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
        let operator = self.context.operator;
        let logins: Vec<_> = (std::mem::take(&mut self.queued_logins).into_iter())
            .filter_map(|(connection, key, signature)| {
                let session = self.sessions.get(connection)?;
                let statement = LoginStatement { operator, challenge: session.challenge };
                let is_new = !self.sessions.is_logged_in(connection, &key);
                is_new.then(|| (connection, key, signature, codec::encode(&statement)))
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
        // A loop of nothing but lookups overlaps their cache misses.
        let slots = Vec::from_iter(messages.iter().map(|(_, message, _)| match message {
            ClientMessage::Submit(request) => self.admission.senders.find_account(request.account),
            _ => None,
        }));
        for ((connection, message, received_at), slot) in messages.drain(..).zip(slots) {
            let ClientMessage::Submit(request) = message else {
                self.process_call(connection, message, now, outbox);
                continue;
            };
            let result =
                self.admission.classify_request(connection, &request, slot, &self.sessions, now);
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

    fn process_call(
        &mut self,
        connection: ConnectionId,
        message: ClientMessage,
        now: Timestamp,
        outbox: &mut Outbox,
    ) {
        let (call, route, input) = match message {
            _ if self.sessions.get(connection).is_none() => return,
            ClientMessage::Read { call, read } => {
                let route = self.route_read(connection, &read, now);
                (call, route, ExecutionInput::Read { connection, call, read })
            }
            ClientMessage::Lookup { call, lookup } => {
                let route = self.route_lookup(connection, &lookup, now);
                (call, route, ExecutionInput::Lookup { connection, call, lookup })
            }
            ClientMessage::CallSource { call, shard, request } => {
                let input = SourceInput::Call { connection, call, shard, request };
                (call, self.route_source_call(connection, shard), ExecutionInput::Source(input))
            }
            ClientMessage::Ping { call } => {
                let pong = NodeMessage::Pong { call, time: self.admission.get_log_time(now) };
                return outbox.push(Effect::SendToClient(connection, pong));
            }
            ClientMessage::Submit(_)
            | ClientMessage::Login { .. }
            | ClientMessage::SetDelivery(_)
            | ClientMessage::SubscribeMarket { .. } => return,
        };
        outbox.push(match route {
            Ok(group) => Effect::Deliver(group, ReplicaInput::Execution(input)),
            Err(cause) => {
                Effect::SendToClient(connection, NodeMessage::CallRefused { call, cause })
            }
        });
    }

    fn route_read(
        &mut self,
        connection: ConnectionId,
        read: &Read,
        now: Timestamp,
    ) -> Result<GroupId, RefusalCause> {
        let key = if let Query::Account { key, .. } = &read.query { Some(key) } else { None };
        let group = self.route_call(connection, read.shard, key, now)?;
        self.admission.check_upper_time_bound(group, read.min_time, now)?;
        Ok(group)
    }

    fn route_lookup(
        &mut self,
        connection: ConnectionId,
        lookup: &Lookup,
        now: Timestamp,
    ) -> Result<GroupId, RefusalCause> {
        match lookup {
            Lookup::Outcome { shard, key, .. } | Lookup::AccountFeed { shard, key, .. } => {
                self.route_call(connection, *shard, Some(key), now)
            }
            Lookup::MarketFeed { shard, .. } => self.route_call(connection, *shard, None, now),
            Lookup::Feeds(ranges) => {
                let shard = ranges.first().ok_or(RefusalCause::UnknownShard)?.shard;
                let group = self.route_call(connection, shard, None, now)?;
                let is_logged_in = (ranges.iter().filter_map(|range| range.reader))
                    .all(|reader| self.sessions.is_logged_in(connection, &reader.key));
                let session = self.sessions.get_mut(connection).filter(|_| is_logged_in);
                let bucket = &mut session.ok_or(RefusalCause::Unauthorized)?.call_bucket;
                let token_count = (ranges.len() / FEED_RANGES_PER_CALL) as u64;
                bucket.consume_tokens(token_count, self.config.call_limit, now);
                Ok(group)
            }
        }
    }

    /// The caller is this operator's own node, which has applied its clients' call limits.
    fn route_source_call(
        &mut self,
        connection: ConnectionId,
        shard: ShardId,
    ) -> Result<GroupId, RefusalCause> {
        let group = self.admission.find_group(shard)?;
        let chain = self.context.committees.get_chain();
        let key = &chain.latest().operators[self.context.operator.index()].signing_key;
        let is_logged_in = self.sessions.is_logged_in(connection, key);
        let session = self.sessions.get_mut(connection).filter(|_| is_logged_in);
        session.ok_or(RefusalCause::Unauthorized)?.read_groups.insert(group);
        Ok(group)
    }

    /// Checks the login of `key` and the connection's call limit, and returns the shard's group.
    fn route_call(
        &mut self,
        connection: ConnectionId,
        shard: ShardId,
        key: Option<&PublicKey>,
        now: Timestamp,
    ) -> Result<GroupId, RefusalCause> {
        let group = self.admission.find_group(shard)?;
        let is_logged_in = key.is_none_or(|key| self.sessions.is_logged_in(connection, key));
        let session = self.sessions.get_mut(connection).filter(|_| is_logged_in);
        let session = session.ok_or(RefusalCause::Unauthorized)?;
        if !session.call_bucket.try_consume_tokens(1, self.config.call_limit, now) {
            return Err(RefusalCause::RateLimited);
        }
        session.read_groups.insert(group);
        Ok(group)
    }

    /// Removes the submissions with a forged approval, which would bypass `anonymous_limit`.
    fn verify_approvals(&mut self, submissions: &mut Vec<Submission>, outbox: &mut Outbox) {
        let is_approved =
            |submission: &Submission| matches!(submission.sender, Sender::Approved(_));
        let statements: Vec<_> = (submissions.iter().filter(|submission| is_approved(submission)))
            .flat_map(|Submission { connection, request, .. }| {
                let request = request.decode_part(0);
                let approvals = request.approvals.clone().into_iter();
                approvals.map(move |approval| {
                    (*connection, approval, approval.encode_statement(&request))
                })
            })
            .collect();
        let items: Vec<_> = (statements.iter())
            .map(|(connection, approval, message)| (*connection, approval.to_signed_bytes(message)))
            .collect();
        let verdicts =
            self.verifier.verify_signatures(SignatureDomain::Approval, &items, &mut self.sessions);
        let mut verdicts = verdicts.into_iter();
        submissions.retain(|submission @ Submission { request, .. }| {
            let approval_count =
                if is_approved(submission) { request.decode_part(0).approvals.len() } else { 0 };
            let valid_count = verdicts.by_ref().take(approval_count).filter(|&valid| valid).count();
            if valid_count < approval_count {
                self.revoke_admission(submission, RefusalCause::InvalidSignature, outbox);
            }
            valid_count == approval_count
        });
    }

    /// Applies rate limits and load shedding, and keeps at most `max_requests_per_poll`.
    fn shed_load(
        &mut self,
        submissions: &mut Vec<Submission>,
        now: Timestamp,
        outbox: &mut Outbox,
    ) {
        submissions.retain_mut(
            |Submission { connection, request, group, sender, rank, .. }| {
                let result = self.admission.admit_request(request, *group, *sender, now);
                match result {
                    Ok(admitted_rank) => *rank = admitted_rank,
                    Err(cause) => self.refuse_request(*connection, request.digest(), cause, outbox),
                }
                result.is_ok()
            },
        );
        self.limit_submissions(submissions, self.config.max_requests_per_poll, |_| true, outbox);
    }

    /// Of the submissions that satisfy `is_counted`, keeps the `max_count` with the lowest ranks.
    fn limit_submissions(
        &mut self,
        submissions: &mut Vec<Submission>,
        max_count: usize,
        is_counted: impl Fn(&Submission) -> bool,
        outbox: &mut Outbox,
    ) {
        let counted = submissions.iter().filter(|submission| is_counted(submission));
        if counted.clone().count() <= max_count {
            return;
        }
        let ranks = Vec::from_iter(counted.map(|submission| submission.rank).zip(0usize..));
        let cutoff = *ranks.clone().select_nth_unstable(max_count).1;
        let mut ranks = ranks.into_iter();
        let is_excess =
            |submission: &mut Submission| is_counted(submission) && ranks.next() >= Some(cutoff);
        for submission in submissions.extract_if(.., is_excess) {
            self.revoke_admission(&submission, RefusalCause::Overloaded, outbox);
        }
    }

    /// A request that is not deferred counts as invalid until `verify_requests`.
    fn defer_verifications(&mut self, submissions: &mut Vec<Submission>, outbox: &mut Outbox) {
        let senders = &mut self.admission.senders;
        for Submission { connection, request, sender, verdict, .. } in submissions.iter_mut() {
            let is_deferred = match *sender {
                Sender::Account(slot) => {
                    self.deferral.defer_request(*connection, request.digest(), slot, senders)
                }
                Sender::Approved(_) | Sender::Anonymous => false,
            };
            *verdict = (!is_deferred).then_some(false);
        }
        let max_count = self.config.max_verifications_per_poll;
        self.limit_submissions(
            submissions,
            max_count,
            |submission| submission.verdict.is_some(),
            outbox,
        );
    }

    fn verify_requests(&mut self, submissions: &mut [Submission]) {
        let senders = &mut self.admission.senders;
        let immediate = Vec::from_iter(
            submissions.iter_mut().filter(|submission| submission.verdict.is_some()),
        );
        self.status.verified_request_count += immediate.len() as u64;
        let items: Vec<_> = (immediate.iter())
            .map(|submission| (submission.connection, submission.request.as_signed_bytes()))
            .collect();
        let verdicts =
            self.verifier.verify_signatures(SignatureDomain::Request, &items, &mut self.sessions);
        for (submission, is_valid) in immediate.into_iter().zip(verdicts) {
            submission.verdict = Some(is_valid);
            if let Sender::Account(account) = submission.sender {
                senders.get_account_mut(account).signatures.record_verdict(is_valid);
            }
        }
    }

    fn refuse_deferred_failures(&mut self, verdicts: &Verdicts, outbox: &mut Outbox) {
        for (connection, digest) in
            self.deferral.apply_verdicts(verdicts, &mut self.admission.senders)
        {
            if let Some(session) = self.sessions.get_mut(connection) {
                session.invalid_signature_count += 1;
            }
            self.refuse_request(connection, digest, RefusalCause::InvalidSignature, outbox);
        }
    }

    fn forward_requests(&mut self, submissions: Vec<Submission>, outbox: &mut Outbox) {
        let mut admitted: BTreeMap<GroupId, Vec<AdmittedRequest>> = BTreeMap::new();
        let capacity = submissions.len() / self.context.groups.len().max(1);
        for submission in submissions {
            if submission.verdict == Some(false) {
                self.revoke_admission(&submission, RefusalCause::InvalidSignature, outbox);
                continue;
            }
            let Submission { request, received_at, group, verdict, .. } = submission;
            let is_verified = verdict.is_some();
            self.status.admitted_request_count += 1;
            self.status.admitted_event_count += request.event_count() as u64;
            admitted
                .entry(group)
                .or_insert_with(|| Vec::with_capacity(capacity))
                .push(AdmittedRequest { request, received_at, is_verified });
        }
        for (group, requests) in admitted {
            let verified = requests.iter().filter(|admitted| admitted.is_verified);
            let valid = Vec::from_iter(verified.map(|admitted| admitted.request.digest()));
            if !valid.is_empty() {
                let input = ExecutionInput::Verdicts(Verdicts { valid, invalid: Vec::new() });
                outbox.push(Effect::Deliver(group, ReplicaInput::Execution(input)));
            }
            let input = OrderingInput::Admit(requests);
            outbox.push(Effect::Deliver(group, ReplicaInput::Ordering(input)));
        }
    }

    fn revoke_admission(
        &mut self,
        submission: &Submission,
        cause: RefusalCause,
        outbox: &mut Outbox,
    ) {
        self.admission.revoke_admission(&submission.request, submission.group, submission.sender);
        self.refuse_request(submission.connection, submission.request.digest(), cause, outbox);
    }

    fn refuse_request(
        &mut self,
        connection: ConnectionId,
        request: Digest,
        cause: RefusalCause,
        outbox: &mut Outbox,
    ) {
        self.status.count_refusal(cause);
        let Some(session) = self.sessions.get(connection) else { return };
        let refusal = NodeMessage::Refused { request, cause };
        outbox.push(Effect::SendToClient(connection, refusal));
        let invalid_count = session.invalid_signature_count;
        if self.verifier.is_over_limit(invalid_count) {
            let description = format!("the connection sent {invalid_count} invalid signatures");
            self.evict_connection(connection, description, outbox);
        }
    }
}

impl Stage for Frontend {
    type Input = FrontendInput;

    fn handle(&mut self, input: FrontendInput, now: Timestamp, outbox: &mut Outbox) {
        match input {
            FrontendInput::Connected(connection) => self.open_connection(connection, now, outbox),
            FrontendInput::Disconnected(connection) => self.closed_connections.push(connection),
            FrontendInput::Notice(group, notice) => self.handle_notice(group, notice, now, outbox),
            FrontendInput::Message(connection, message) => match message {
                ClientMessage::Login { key, signature } => {
                    self.queued_logins.push((connection, key, signature));
                }
                ClientMessage::SubscribeMarket { shard, is_enabled } => {
                    let is_hosted = self.admission.find_group(shard).is_ok();
                    self.sessions.set_subscription(connection, shard, is_enabled && is_hosted);
                }
                ClientMessage::SetDelivery(mode) => {
                    if let Some(session) = self.sessions.get_mut(connection) {
                        session.delivery_mode = mode;
                    }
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
