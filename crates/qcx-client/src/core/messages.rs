//! Dispatches the messages of nodes.

use super::ClientCore;
use super::assembler::{BatchMessage, VerifiedLeaf};
use super::leaves::LeafFormat;
use super::lookup_replies::LookupReply;
use super::lookups::{LookupMiss, LookupTarget, MissReports};
use super::reads::ReadPurpose;
use super::submissions::PREFETCH_COUNT;
use super::types::*;
use qcx_protocol::codec::DecodeError;
use qcx_protocol::committee::{CertificateError, CertifiedCommitteeChange};
use qcx_protocol::event::Authorizer;
use qcx_protocol::header::Header;
use qcx_protocol::message::{CallId, NodeMessage, PROTOCOL_VERSION, RefusalCause};
use qcx_protocol::*;

/// The first byte of an encoded `NodeMessage::CompactBatch`.
const COMPACT_BATCH_VARIANT_INDEX: u8 = 9;
const MAX_DESCRIPTION_CHARACTERS: usize = 256;
/// Starts the `Error` with which a node answers a message that its release lacks.
const UNDECODABLE_FRAME_PREFIX: &str = "frame is not a valid message";
/// Over twice the size of the largest honest reply.
const MAX_DECODED_BYTES: usize = 64 << 20;

pub(crate) fn decode_frame(frame: &[u8]) -> Result<NodeMessage, DecodeError> {
    decode_limit::decode_with_limit(frame, MAX_DECODED_BYTES).map(|(message, _)| message)
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LeafSource {
    /// Three sessions have signed the batch without a lookup.
    Live,
    OutcomeLookup,
    History,
}

impl ClientCore {
    /// Handles a message from `node`, whose operator the transport has authenticated.
    /// A connection starts with its `Welcome`; there is no separate call for it.
    pub fn on_message(&mut self, now: Timestamp, node: NodeIndex, message: NodeMessage) {
        self.context.now = now;
        if self.is_follower(node) {
            return self.on_follower_message(node, message);
        }
        let context = &mut self.context;
        // A node makes each announcement once, possibly while its session waits for paced logins.
        if context.sessions.record_activity(node) == matches!(message, NodeMessage::Welcome { .. })
            && !matches!(
                message,
                NodeMessage::ShardMoved { .. }
                    | NodeMessage::GroupStarted(_)
                    | NodeMessage::Topology(_)
                    | NodeMessage::Versions(_)
                    | NodeMessage::CommitteeChanged(_)
            )
        {
            return;
        }
        if let NodeMessage::Welcome { committee_changes: changes, .. }
        | NodeMessage::CommitteeChanged(changes) = &message
        {
            context.sealing.set_node_epoch(node, changes.len());
        }
        match message {
            NodeMessage::Welcome {
                protocol_version,
                cluster_id,
                challenge,
                time,
                committee_changes,
            } => match self.check_welcome(protocol_version, cluster_id, committee_changes) {
                Ok(()) => {
                    self.min_protocol_versions.insert(node, protocol_version);
                    self.context.sessions.send_hello(node);
                    if !self.context.sessions.defer_session(now, node, challenge, time) {
                        self.open_session(node, challenge, time);
                    }
                }
                Err(fault) => {
                    self.context.report_fault(node, fault);
                    self.context.sessions.reconnect_node(node);
                }
            },
            NodeMessage::Batch(batch) => {
                let operator = context.sessions.get_operator(node);
                let share = batch.header.signatures.iter().find(|share| share.operator == operator);
                let (signature, leaves) =
                    (share.map(|share| share.signature), codec::encode(&batch.leaves));
                self.on_leaves(node, batch.header.header, signature, LeafFormat::Paths, &leaves);
            }
            NodeMessage::CompactBatch { header, signature, leaves } => {
                self.on_leaves(node, header, Some(signature), LeafFormat::MultiProof, &leaves);
            }
            NodeMessage::BatchSignature { group, header_digest, signature, leaf_count } => {
                let (signature, format) = (Some(signature), LeafFormat::Count(leaf_count));
                let batch = BatchMessage {
                    group,
                    header_digest,
                    header: None,
                    signature,
                    format,
                    leaves: &[],
                };
                self.on_batch(node, batch);
            }
            NodeMessage::Refused { request, cause } => {
                context.sessions.on_refusal(now, cause);
                self.submissions.on_refusal(context, node, request, cause);
            }
            NodeMessage::Pong { call, time } => {
                self.login_checks.record_pong(now, context.sessions.get_operator(node), call);
                if context.sessions.on_pong(now, node, call, time) {
                    // Reads that found no upper bound on shard time are waiting for a tick.
                    self.next_tick_at = now;
                }
            }
            NodeMessage::ReadReply { call, answer, signature } => {
                self.reads.on_reply(context, node, call, answer, &signature);
                self.dispatch_read_results();
            }
            NodeMessage::LookupReply { call, batches } => {
                self.on_lookup_reply(LookupReply { node, call, batches })
            }
            NodeMessage::CallRefused { call, cause } => {
                context.sessions.on_refusal(now, cause);
                self.reads.on_refusal(context, node, call, cause);
                let miss = match cause {
                    RefusalCause::Unauthorized => LookupMiss::Unauthorized,
                    RefusalCause::Pruned => LookupMiss::Pruned,
                    _ => LookupMiss::Inconclusive,
                };
                self.on_lookup_response(node, call, miss, None);
            }
            NodeMessage::CommitteeChanged(changes) => {
                if self.apply_committee_changes(&changes).is_err() {
                    self.context.report_fault(node, NodeFault::InvalidCommitteeChange);
                    self.context.sessions.reconnect_node(node);
                }
            }
            NodeMessage::ShardMoved { shard } => {
                self.on_group_started(node, shard.to_dedicated_group())
            }
            NodeMessage::GroupStarted(group) => self.on_group_started(node, group),
            NodeMessage::Topology(topology) => self.on_served_topology(node, topology),
            NodeMessage::Readiness(reports) => self.on_readiness(node, reports),
            NodeMessage::Versions(versions) => context.sessions.set_versions(node, versions),
            NodeMessage::Subkeys { key, epoch, subkeys } => {
                let Ok(key) = context.sessions.find_key(&key) else { return };
                let operator = context.sessions.get_operator(node);
                let progress = context.sealing.on_answer(operator, node, key, (epoch, *subkeys));
                self.submissions.on_subkeys(now, progress);
            }
            NodeMessage::MoveAnnounced(group) => {
                context.sessions.record_move_notice(now, node, group)
            }
            NodeMessage::FinalStateChunk { .. } | NodeMessage::SourceBlock { .. } => {}
            NodeMessage::Error { description }
                if description.starts_with(UNDECODABLE_FRAME_PREFIX)
                    && context.sessions.get_versions(node).is_none() =>
            {
                context.sessions.mark_outdated(node);
                context.report_fault(node, NodeFault::OutdatedRelease);
            }
            NodeMessage::Error { description } => {
                let description = description.chars().take(MAX_DESCRIPTION_CHARACTERS).collect();
                context.report_fault(node, NodeFault::Closed(description));
            }
        }
    }

    /// Like `on_message` for an encoded message, and faster than decoding it first. It ignores
    /// a message of a kind that this release does not have.
    pub fn on_frame(
        &mut self,
        now: Timestamp,
        node: NodeIndex,
        frame: &[u8],
    ) -> Result<(), DecodeError> {
        let [COMPACT_BATCH_VARIANT_INDEX, batch @ ..] = frame else {
            match decode_frame(frame) {
                Ok(message) => self.on_message(now, node, message),
                Err(_) if codec::has_unknown_variant::<NodeMessage>(frame) => {}
                Err(error) => return Err(error),
            }
            return Ok(());
        };
        let (header, signature, leaves) = codec::decode(batch)?;
        self.context.now = now;
        if !self.is_follower(node) && self.context.sessions.record_activity(node) {
            self.on_leaves(node, header, Some(signature), LeafFormat::MultiProof, leaves);
        }
        Ok(())
    }

    fn on_leaves(
        &mut self,
        node: NodeIndex,
        header: Header,
        signature: Option<Signature>,
        format: LeafFormat,
        leaves: &[u8],
    ) {
        if self.context.check_epoch(node, header.epoch) {
            let (group, header_digest, header) =
                (header.group, header.compute_digest(), Some(header));
            let batch = BatchMessage { group, header_digest, header, signature, format, leaves };
            self.on_batch(node, batch);
        }
    }

    fn on_batch(&mut self, node: NodeIndex, batch: BatchMessage) {
        self.assembler.add_batch(&mut self.context, node, batch, &mut self.leaf_buffer);
        if let Some(header) = self.leaf_buffer.iter().find_map(VerifiedLeaf::get_header) {
            self.stalled_headers.record_certificate(header, false);
        }
        self.dispatch_leaves(LeafSource::Live);
    }

    /// Reports input from `node`, so that a frame that arrives slowly is not taken for silence.
    pub fn on_bytes_received(&mut self, node: NodeIndex) {
        if !self.is_follower(node) {
            self.context.sessions.record_activity(node);
        }
    }

    fn is_follower(&self, node: NodeIndex) -> bool {
        self.context.followers.find_address(node).is_some()
    }

    /// Whether `node` has failed to decode a `Hello`, and has answered none since.
    pub(crate) fn is_node_outdated(&self, node: NodeIndex) -> bool {
        !self.is_follower(node) && self.context.sessions.is_outdated(node)
    }

    /// Must precede the `Welcome` of the next connection to `node`.
    pub fn on_disconnected(&mut self, node: NodeIndex) {
        if self.is_follower(node) {
            return self.close_follower_session(node);
        }
        self.context.sessions.on_disconnected(node);
        self.delivery_modes.update_modes(self.context.now, &mut self.context.sessions);
    }

    pub(super) fn check_welcome(
        &mut self,
        protocol_version: u32,
        cluster_id: Digest,
        committee_changes: Vec<CertifiedCommitteeChange>,
    ) -> Result<(), NodeFault> {
        if protocol_version > PROTOCOL_VERSION {
            return Err(NodeFault::WrongProtocolVersion(protocol_version));
        }
        if cluster_id != self.context.sessions.cluster_id {
            return Err(NodeFault::WrongCluster(cluster_id));
        }
        self.apply_committee_changes(&committee_changes)
            .map_err(|_| NodeFault::InvalidCommitteeChange)
    }

    /// Verifies and follows the changes after the latest known epoch. They may come from anyone.
    pub fn apply_committee_changes(
        &mut self,
        changes: &[CertifiedCommitteeChange],
    ) -> Result<(), CertificateError> {
        let previous_epoch = self.committee().epoch;
        let result = self.context.verifier.committees.apply_changes(changes);
        let epoch = self.committee().epoch;
        if epoch != previous_epoch {
            for certified in &self.context.verifier.committees.changes()[previous_epoch as usize..]
            {
                self.context.sessions.forget_retired_operator(certified.change.seat);
            }
            self.context.sealing.set_committees(&self.context.verifier.committees);
            self.context.events.push_back(ClientEvent::CommitteeChanged(epoch));
        }
        result
    }

    pub(super) fn open_session(
        &mut self,
        node: NodeIndex,
        challenge: Digest,
        node_time: Timestamp,
    ) {
        let context = &mut self.context;
        context.sessions.open_session(context.now, node, challenge, node_time);
        self.login_checks.on_session_opened(&mut context.sessions, node);
        context.sealing.on_session_opened(&mut context.sessions, node);
        self.delivery_modes.on_session_opened(context.now, node, challenge);
        self.delivery_modes.update_modes(context.now, &mut context.sessions);
        self.reads.on_session_opened(context, node);
        self.lookups.on_session_opened(context, node);
        self.feeds.on_session_opened(context, &mut self.lookups, node);
        self.submissions.on_session_opened(context, node);
        // Calls that found no session or no shard time are waiting for a tick.
        self.next_tick_at = context.now;
    }

    pub(super) fn dispatch_leaves(&mut self, source: LeafSource) {
        let mut leaves = std::mem::take(&mut self.leaf_buffer);
        let mut remaining = leaves.drain(..);
        for position in 0usize.. {
            if position.is_multiple_of(PREFETCH_COUNT) {
                self.prefetch_state(remaining.as_slice());
            }
            let Some(leaf) = remaining.next() else { break };
            let (feed, index, event) = match leaf {
                VerifiedLeaf::Account(certified) => {
                    let (header, update) = (certified.header(), &certified.update);
                    self.context.observe_height(header.group, header.height);
                    self.on_certified_records(&certified, source == LeafSource::OutcomeLookup);
                    let Some(index) = update.feed_index else { continue };
                    let feed = FeedId::Account(update.shard, update.account);
                    self.continue_bot_check((feed, index), &certified);
                    self.complete_update_lookup((feed, index), &certified);
                    (feed, index, ClientEvent::AccountUpdate(certified))
                }
                VerifiedLeaf::Market(update, certificate) => {
                    let header = certificate.header();
                    self.context.observe_height(header.group, header.height);
                    let (feed, index) = (FeedId::Market(update.shard), update.feed_index);
                    (feed, index, ClientEvent::MarketUpdate(update, certificate))
                }
                VerifiedLeaf::Unsupported(prefix) => {
                    let Some((feed, index)) = prefix.get_update_id() else { continue };
                    (feed, index, ClientEvent::UnsupportedUpdate(feed, index))
                }
            };
            if source == LeafSource::Live {
                self.feeds.confirm_live_delivery(feed, index);
            }
            self.feeds.on_update(&mut self.context, &mut self.lookups, feed, index, Some(event));
        }
        drop(remaining);
        self.leaf_buffer = leaves;
    }

    /// Overlaps the cache misses that the first of `leaves` would take one after another.
    fn prefetch_state(&self, leaves: &[VerifiedLeaf]) {
        let updates = leaves.iter().take(PREFETCH_COUNT).filter_map(|leaf| match leaf {
            VerifiedLeaf::Account(leaf) => Some((leaf.update.shard, leaf.update.account)),
            VerifiedLeaf::Market(..) | VerifiedLeaf::Unsupported(_) => None,
        });
        for (shard, account) in updates.clone() {
            self.feeds.prefetch_feed(FeedId::Account(shard, account));
        }
        let authorizer = Authorizer::Account;
        let spaces = updates.map(|(shard, account)| NumberSpace { shard, account, authorizer });
        self.submissions.prefetch_pipelines(spaces);
    }

    /// Has no effect if the response's leaves have ended the lookup. `batch_count` is present if
    /// the response advanced a feed.
    pub(super) fn on_lookup_response(
        &mut self,
        node: NodeIndex,
        call: CallId,
        miss: LookupMiss,
        batch_count: Option<usize>,
    ) {
        if let Some(result) = self.lookups.on_miss(&self.context, node, call, miss) {
            self.continue_lookup(result, batch_count);
        }
    }

    pub(super) fn continue_lookup(
        &mut self,
        result: (LookupTarget, MissReports),
        batch_count: Option<usize>,
    ) {
        match result {
            (LookupTarget::Outcome(id), reports) => self.on_outcome_missing(id, reports),
            (LookupTarget::Feed(feed), reports) => {
                self.feeds.on_lookup_response(
                    &mut self.context,
                    &mut self.lookups,
                    feed,
                    reports,
                    batch_count.unwrap_or(0),
                );
            }
            (LookupTarget::Gaps(shard), _) if batch_count.is_some() => {
                self.lookups.start_lookup(&mut self.context, LookupTarget::Gaps(shard), None);
            }
            (LookupTarget::Gaps(shard), reports) => {
                self.feeds.on_gap_lookup_miss(&mut self.context, &mut self.lookups, shard, reports);
            }
            (LookupTarget::Bot(id), reports) => self.on_bot_update_missing(id, reports),
            (LookupTarget::Update(id), reports) => self.on_update_missing(id, reports),
        }
    }

    pub(super) fn dispatch_read_results(&mut self) {
        while let Some((purpose, result)) = self.reads.results.pop_front() {
            match purpose {
                ReadPurpose::Caller(id)
                | ReadPurpose::ChainCheck(id)
                | ReadPurpose::Concealed(id)
                | ReadPurpose::Passive(id) => {
                    self.context.events.push_back(ClientEvent::ReadCompleted(id, result));
                }
                ReadPurpose::ExpiryCheck(id, submission) => {
                    self.on_expiry_checked(id, submission, result);
                }
            }
        }
    }
}
