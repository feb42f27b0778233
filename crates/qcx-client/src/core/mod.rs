//! The deterministic client state machine. It has no socket, thread or clock.

mod approval_lifetime;
mod assembler;
mod bot_checks;
mod calls;
mod certificate;
mod config;
mod context;
mod delivery_modes;
mod feeds;
mod followers;
mod group_table;
mod leaves;
mod login_checks;
mod lookup_replies;
mod lookups;
mod messages;
mod outcomes;
mod outputs;
mod paced_logins;
mod pipeline;
mod reads;
mod recent_outcomes;
mod retry_budget;
mod seal_plan;
mod sealing;
mod sessions;
mod shard_moves;
mod signing;
mod stalled_headers;
mod subkeys;
mod submissions;
mod topology;
mod types;
mod update_lookups;

pub use certificate::{Certificate, CertifiedUpdate, VerificationCache};
pub use config::ClientConfig;
pub(crate) use followers::convert_follower_index;
pub(crate) use messages::decode_frame;
pub(crate) use outputs::QueuedOutput;
pub use pipeline::HoldState;
pub(crate) use signing::SigningJob;
pub(crate) use submissions::DraftRound;
pub use types::*;
pub(crate) use update_lookups::{UpdateFailure, UpdateId};

use assembler::{Assembler, VerifiedLeaf};
use certificate::Verifier;
use context::Context;
use delivery_modes::DeliveryModes;
use feeds::Feeds;
use login_checks::LoginChecks;
use lookups::Lookups;
use outcomes::{DetachCause, DetachedSubmission};
use pipeline::{ApprovedEvents, REQUEST_OVERHEAD_BYTES, Submission};
use qcx_protocol::capability::Capability;
use qcx_protocol::committee::CertifiedCommitteeChange;
use qcx_protocol::coverage::RarePath;
use qcx_protocol::event::{Authorizer, Event};
use qcx_protocol::message::NodeVersions;
use qcx_protocol::query::{Query, Read};
use qcx_protocol::request::*;
use qcx_protocol::topology::Topology;
use qcx_protocol::*;
use reads::{ReadPurpose, Reads};
use sessions::Sessions;
use std::collections::BTreeSet;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use submissions::Submissions;

/// Resolution of deadlines, backoffs and timeouts. No timer is on the path of a healthy request.
const TICK_INTERVAL: Duration = Duration::from_millis(20);
/// Applies while submissions are pending, to detect a step of shard time or a dead connection.
const CLOCK_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// A client whose submissions all complete sooner takes no such sample.
const CLOCK_SAMPLE_DELAY: Duration = Duration::from_millis(100);

/// A client for any number of accounts and keys, with one connection per node.
///
/// The driver keeps a connection open to each node that `is_node_needed`, and reports to `on_message`
/// and `on_disconnected`. After any calls, and at `next_deadline`, it calls `flush` and then drains
/// `pop_output` and `pop_event`. `now` is any monotonic clock; it need not agree with the nodes'.
pub struct ClientCore {
    context: Context,
    genesis: Arc<Genesis>,
    topology: Topology,
    /// The version that `take_served_topology` last returned, or 0.
    served_topology_version: u64,
    /// An unused group whose nodes are dialed for the topology that they serve.
    probed_group: Option<GroupId>,
    assembler: Assembler,
    delivery_modes: DeliveryModes,
    login_checks: LoginChecks,
    submissions: Submissions,
    detached: BTreeMap<EventId, Vec<DetachedSubmission>>,
    stalled_headers: stalled_headers::StalledHeaders,
    recent_outcomes: recent_outcomes::RecentOutcomes,
    reads: Reads,
    lookups: Lookups,
    lookup_replies: Vec<lookup_replies::LookupReply>,
    feeds: Feeds,
    update_lookups: update_lookups::UpdateLookups,
    /// By the update that each one awaits.
    bot_checks: BTreeMap<UpdateId, bot_checks::BotCheck>,
    /// Empty between calls; kept for its capacity.
    leaf_buffer: Vec<VerifiedLeaf>,
    /// From each node's latest `Welcome`.
    min_protocol_versions: BTreeMap<NodeIndex, u32>,
    next_submission_id: u64,
    next_tick_at: Timestamp,
    next_ping_at: Timestamp,
    next_clock_sample_at: Timestamp,
    /// Since when submissions have been pending without a pause, or `Timestamp::MAX`.
    pending_since: Timestamp,
}

impl ClientCore {
    pub fn new(
        genesis: &Genesis,
        topology: &Topology,
        config: ClientConfig,
    ) -> Result<Self, InputError> {
        config.validate().map_err(InputError::InvalidConfig)?;
        let mut verifier = Verifier::new(genesis);
        (verifier.committees.apply_changes(&config.committee_changes)).map_err(|_| {
            InputError::InvalidConfig("committee_changes must verify from the genesis")
        })?;
        let cluster_id = verifier.committees.latest().cluster_id;
        let submissions = Submissions::new(config.chains_across_authorizers);
        let mut sealing = sealing::Sealing::default();
        sealing.set_committees(&verifier.committees);
        let context = Context {
            followers: followers::Followers::new(&topology.followers, config.seed),
            sealing,
            config,
            now: Timestamp::ZERO,
            sessions: Sessions::new(genesis, cluster_id, topology)?,
            verifier,
            events: VecDeque::new(),
            statistics: ClientStatistics::default(),
            pending_submission_count: 0,
            shard_submission_counts: vec![0; genesis.shard_groups.len()],
            has_streams: vec![
                genesis.get_initial_rules().has_capability(Capability::Streams);
                genesis.shard_groups.len()
            ],
            stream: Default::default(),
        };
        Ok(Self {
            context,
            genesis: Arc::new(genesis.clone()),
            topology: topology.clone(),
            served_topology_version: 0,
            probed_group: None,
            assembler: Assembler::new(topology.nodes.len()),
            delivery_modes: DeliveryModes::default(),
            submissions,
            detached: BTreeMap::new(),
            stalled_headers: Default::default(),
            recent_outcomes: Default::default(),
            reads: Reads::default(),
            login_checks: LoginChecks::default(),
            lookups: Lookups::default(),
            lookup_replies: Vec::new(),
            feeds: Feeds::default(),
            update_lookups: Default::default(),
            bot_checks: BTreeMap::new(),
            leaf_buffer: Vec::new(),
            min_protocol_versions: BTreeMap::new(),
            next_submission_id: 0,
            next_tick_at: Timestamp::ZERO,
            next_ping_at: Timestamp::ZERO,
            next_clock_sample_at: Timestamp::ZERO,
            pending_since: Timestamp::MAX,
        })
    }

    #[must_use]
    pub fn with_verification_cache(mut self, cache: VerificationCache) -> Self {
        self.context.verifier.cache = Some(cache);
        self
    }

    /// Adding a key again returns the same ID.
    pub fn add_key(&mut self, key: SecretKey) -> KeyId {
        self.context.sessions.add_key(key)
    }

    /// Logs `key` in at the shard's nodes. Every call that uses a key does this when necessary;
    /// calling it beforehand takes a signature out of that call's latency and, if the venue
    /// seals, a round trip.
    pub fn log_in(&mut self, key: KeyId, shard: ShardId) -> Result<(), InputError> {
        let Context { sessions, sealing, now, .. } = &mut self.context;
        sessions.log_in(key, shard).map(|()| sealing.on_login(sessions, *now, key, shard))
    }

    /// Queues an event. Consecutive events of one origin share a signature at the next `flush`.
    ///
    /// If the number has executed before, at any age, the result is the original outcome.
    pub fn submit_event(
        &mut self,
        origin: Origin,
        event: Event,
        options: SubmitOptions,
    ) -> Result<SubmissionId, InputError> {
        let byte_count = measure_encoding(&event);
        self.check_pending_reserve(origin, &event)?;
        self.admit_request(origin, 1, byte_count)?;
        Ok(self.enqueue_event(origin, event, byte_count, options, None))
    }

    /// Queues events as one request, with `approvals` over their `ApprovalStatement`.
    pub fn submit_approved(
        &mut self,
        origin: Origin,
        events: Vec<Event>,
        approvals: Vec<Approval>,
        options: SubmitOptions,
    ) -> Result<Vec<SubmissionId>, InputError> {
        if !(1..=MAX_EVENTS_PER_REQUEST).contains(&events.len()) {
            return Err(RequestError::InvalidEventCount(events.len()).into());
        }
        if events.iter().any(|event| event.action.authorizer() != events[0].action.authorizer()) {
            return Err(InputError::MixedAuthorizers);
        }
        self.admit_request(origin, events.len(), measure_encoding(&(&events, &approvals)))?;
        let approved = Arc::new(ApprovedEvents { events: events.clone(), approvals });
        let ids = events.into_iter().map(|event| {
            let byte_count = measure_encoding(&event);
            self.enqueue_event(origin, event, byte_count, options, Some(approved.clone()))
        });
        Ok(ids.collect())
    }

    /// `HoldState::Held` must precede the `flush` that follows the submission.
    pub fn set_hold_state(
        &mut self,
        Origin { shard, account, .. }: Origin,
        authorizer: Authorizer,
        id: SubmissionId,
        state: HoldState,
    ) {
        let space = NumberSpace { shard, account, authorizer };
        self.submissions.set_hold_state(self.context.now, space, id, state);
    }

    /// Moves the deadline of the matching submissions to the present. It scans all pending ones.
    pub fn expire_submissions(&mut self, is_match: impl Fn(SubmissionId) -> bool) {
        self.submissions.expire_submissions(self.context.now, is_match);
        self.next_tick_at = Timestamp::ZERO;
    }

    /// Keeps a quarter of `max_pending_count` for cancellations and for origins that are not refused.
    fn check_pending_reserve(&self, origin: Origin, event: &Event) -> Result<(), InputError> {
        let (Origin { shard, account, .. }, authorizer) = (origin, event.action.authorizer());
        let limit =
            self.context.config.max_pending_count - self.context.config.max_pending_count / 4;
        self.context.sessions.check_shard(shard)?;
        let is_refused = self.context.has_pending_submissions(shard, limit)
            && !event.action.is_cancellation()
            && self.submissions.is_chain_refused(NumberSpace { shard, account, authorizer });
        if is_refused { Err(InputError::TooManyPending(limit)) } else { Ok(()) }
    }

    fn admit_request(
        &mut self,
        origin: Origin,
        event_count: usize,
        byte_count: usize,
    ) -> Result<(), InputError> {
        let limit = self.context.config.max_pending_count;
        self.context.sessions.check_shard(origin.shard)?;
        if self.context.has_pending_submissions(origin.shard, limit.saturating_sub(event_count - 1))
        {
            return Err(InputError::TooManyPending(limit));
        }
        if byte_count + REQUEST_OVERHEAD_BYTES > MAX_REQUEST_BYTES {
            return Err(RequestError::InvalidSize(byte_count + REQUEST_OVERHEAD_BYTES).into());
        }
        self.context.sessions.log_in(origin.key, origin.shard)
    }

    fn allocate_submission(&mut self, shard: ShardId) -> SubmissionId {
        self.context.shard_submission_counts[usize::from(shard.0)] += 1;
        self.context.pending_submission_count += 1;
        self.next_submission_id += 1;
        SubmissionId(self.next_submission_id - 1)
    }

    fn enqueue_event(
        &mut self,
        Origin { shard, account, key }: Origin,
        event: Event,
        event_byte_count: usize,
        options: SubmitOptions,
        approved: Option<Arc<ApprovedEvents>>,
    ) -> SubmissionId {
        prefetch::prefetch::<SecretKey>(self.context.sessions.get_key(key));
        let id = self.allocate_submission(shard);
        let space = NumberSpace { shard, account, authorizer: event.action.authorizer() };
        let send_deadline = options.deadline.unwrap_or(Timestamp::MAX);
        let is_streamed = self.context.has_streams[usize::from(shard.0)] && approved.is_none();
        let submission = Submission {
            is_streamed,
            id,
            key,
            event,
            event_byte_count,
            options,
            send_deadline,
            is_held: false,
            skip_sender: None,
            queued_at: Timestamp::ZERO,
            was_expired_early: false,
            approved,
        };
        self.submissions.enqueue_submission(self.context.now, space, submission);
        id
    }

    /// Reads state that is no older than the current shard time or any result delivered so far.
    /// The keys that `query` names must have been added.
    pub fn start_read(
        &mut self,
        shard: ShardId,
        query: Query,
        deadline: Option<Timestamp>,
    ) -> Result<ReadId, InputError> {
        self.queue_read(shard, query, deadline, ReadPurpose::Caller)
    }

    /// Like `start_read`, but the state may be older than the current shard time.
    pub fn start_passive_read(
        &mut self,
        shard: ShardId,
        query: Query,
        deadline: Option<Timestamp>,
    ) -> Result<ReadId, InputError> {
        self.queue_read(shard, query, deadline, ReadPurpose::Passive)
    }

    /// Like `start_read`, but on a sealed venue also sends `query` to other shards of the group.
    pub fn start_concealed_read(
        &mut self,
        shard: ShardId,
        query: Query,
        deadline: Option<Timestamp>,
    ) -> Result<ReadId, InputError> {
        self.queue_read(shard, query, deadline, ReadPurpose::Concealed)
    }

    /// Like `start_read` without a deadline, but also if the chain has lost a verified height.
    pub(crate) fn start_chain_read(
        &mut self,
        shard: ShardId,
        query: Query,
    ) -> Result<ReadId, InputError> {
        self.queue_read(shard, query, None, ReadPurpose::ChainCheck)
    }

    fn queue_read(
        &mut self,
        shard: ShardId,
        query: Query,
        deadline: Option<Timestamp>,
        create_purpose: fn(ReadId) -> ReadPurpose,
    ) -> Result<ReadId, InputError> {
        let Context { sessions, config, sealing, now, .. } = &mut self.context;
        let group = sessions.mark_shard_used(shard)?;
        if self.reads.count_group_reads(group) >= config.max_pending_count {
            return Err(InputError::TooManyPending(config.max_pending_count));
        }
        for key in query.iter_keys() {
            let key = sessions.find_key(key)?;
            sessions.log_in(key, shard)?;
            sealing.on_login(sessions, *now, key, shard);
        }
        let cover_calls = match create_purpose(ReadId(0)) {
            ReadPurpose::Concealed(_) => reads::allocate_cover_calls(sessions, shard),
            _ => Vec::new(),
        };
        let own_call = cover_calls.iter().find(|&&(_, other)| other == shard);
        let call = own_call.map_or_else(|| sessions.allocate_call(), |&(call, _)| call);
        let read = Read { shard, min_height: 0, min_time: Timestamp::ZERO, query };
        let deadline = deadline.unwrap_or(Timestamp::MAX);
        self.reads.start_read(group, call, create_purpose(ReadId(call)), read, deadline);
        self.reads.conceal_read(call, cover_calls);
        Ok(ReadId(call))
    }

    /// Delivers the account's outcomes, maker fills and removals as `ClientEvent::AccountUpdate`.
    /// Replaces an existing subscription to the feed.
    pub fn subscribe_account(
        &mut self,
        origin: Origin,
        start: FeedStart,
    ) -> Result<(), InputError> {
        self.log_in(origin.key, origin.shard)?;
        let feed = FeedId::Account(origin.shard, origin.account);
        self.feeds.add_feed(&mut self.context, &mut self.lookups, feed, Some(origin.key), start);
        Ok(())
    }

    /// Delivers the shard's book changes as `ClientEvent::MarketUpdate`.
    /// Replaces an existing subscription to the feed.
    pub fn subscribe_market(&mut self, shard: ShardId, start: FeedStart) -> Result<(), InputError> {
        self.set_market_delivery(shard, true)?;
        self.feeds.add_feed(
            &mut self.context,
            &mut self.lookups,
            FeedId::Market(shard),
            None,
            start,
        );
        Ok(())
    }

    pub fn unsubscribe_feed(&mut self, feed: FeedId) -> Result<(), InputError> {
        self.feeds.remove_feed(&mut self.lookups, feed);
        match feed {
            FeedId::Market(shard) => self.set_market_delivery(shard, false),
            FeedId::Account(..) => Ok(()),
        }
    }

    fn set_market_delivery(&mut self, shard: ShardId, is_enabled: bool) -> Result<(), InputError> {
        self.context.sessions.mark_shard_used(shard)?;
        let Context { now, sessions, followers, .. } = &mut self.context;
        followers.set_market_delivery(*now, sessions, shard, is_enabled);
        Ok(())
    }

    /// Fetches any undelivered updates of a subscribed feed from history.
    pub fn synchronize_feed(&mut self, feed: FeedId) {
        self.feeds.synchronize_feed(&mut self.context, &mut self.lookups, feed);
    }

    pub(crate) fn watch_account(&mut self, account: AccountId) {
        self.feeds.watched_accounts.insert(account);
    }

    pub(crate) fn has_announcements(&self) -> bool {
        self.feeds.has_missed_announcements || !self.feeds.announced_feeds.is_empty()
    }

    /// Returns the watched accounts' feeds that have had an update without a subscription, or
    /// `None` if one may have been missed.
    pub(crate) fn take_announced_feeds(&mut self) -> Option<BTreeSet<(AccountId, ShardId)>> {
        let feeds = std::mem::take(&mut self.feeds.announced_feeds);
        (!std::mem::take(&mut self.feeds.has_missed_announcements)).then_some(feeds)
    }

    pub(crate) fn has_feed_lookup(&self, feed: FeedId) -> bool {
        self.feeds.has_lookup(feed)
    }

    /// The index of the update that a subscription delivers next.
    pub fn get_next_feed_index(&self, feed: FeedId) -> Option<u64> {
        self.feeds.get_next_index(feed)
    }

    /// Runs due timers, then signs and sends what is queued.
    pub fn flush(&mut self, now: Timestamp) {
        let round = self.begin_flush(now, usize::MAX);
        self.finish_flush(round);
    }

    /// How many accounts, shards and authorizers have events for the next flush.
    pub(crate) fn count_scheduled_pipelines(&self) -> usize {
        self.submissions.count_scheduled_pipelines()
    }

    /// The next call must pass the result to `finish_flush`. Other threads may sign it meanwhile.
    /// The flush ends after about `max_draft_count` requests or parts of requests.
    pub(crate) fn begin_flush(
        &mut self,
        now: Timestamp,
        max_draft_count: usize,
    ) -> Option<DraftRound> {
        self.context.now = now;
        self.verify_lookup_replies();
        while let Some((node, challenge, time)) = self.context.sessions.send_paced_logins(now) {
            self.open_session(node, challenge, time);
        }
        if self.next_ping_at <= now {
            self.next_ping_at = now
                + match self.next_ping_at {
                    Timestamp::ZERO => self.context.config.compute_first_ping_interval(),
                    _ => self.context.config.ping_interval,
                };
            self.next_clock_sample_at = now + CLOCK_SAMPLE_INTERVAL;
            self.context.sessions.ping_nodes(now);
            self.feeds.start_poll_interval(&self.context);
        }
        self.login_checks.ping_after_new_logins(&mut self.context.sessions, now);
        self.ping_followers();
        self.feeds.poll_feeds(&mut self.context, &mut self.lookups);
        let has_pending = self.context.pending_submission_count > 0;
        self.pending_since = if has_pending { self.pending_since.min(now) } else { Timestamp::MAX };
        if self.next_clock_sample_at <= now && now - self.pending_since >= CLOCK_SAMPLE_DELAY {
            self.next_clock_sample_at = now + CLOCK_SAMPLE_INTERVAL;
            RarePath::ClocksSampledWhileWaiting.record_if(true);
            self.context.sessions.resample_clocks(now);
        }
        if self.next_tick_at <= now {
            self.next_tick_at = now + TICK_INTERVAL;
            self.on_tick();
        }
        self.delivery_modes.update_modes(now, &mut self.context.sessions);
        self.submissions.draft_round(&mut self.context, max_draft_count)
    }

    pub(crate) fn finish_flush(&mut self, round: Option<DraftRound>) {
        self.submissions.send_rounds(&mut self.context, round);
        self.reads.send_reads(&mut self.context);
        self.lookups.send_lookups(&mut self.context, &self.feeds);
    }

    fn on_tick(&mut self) {
        self.probed_group = self.select_probed_group();
        if self.context.pending_submission_count > 0 {
            self.context.sessions.reconnect_silent_nodes(self.context.now);
        }
        for (header, leaves) in self.assembler.collect_stalled_leaves(&mut self.context) {
            self.add_stalled_header(&header, &leaves);
        }
        self.probe_stalled_headers();
        if self.assembler.has_overdue_leaves() {
            self.delivery_modes.request_all_leaves(self.context.now);
        }
        while let Some(group) = self.assembler.take_group_with_losses(self.context.now) {
            self.submissions.retry_group(&self.context, group);
            self.feeds.synchronize_group(&mut self.context, &mut self.lookups, group);
        }
        let login_times = self.login_checks.take_due_logins(self.context.now);
        self.submissions.retry_requests_before_logins(&self.context, &login_times);
        let overdue = self.submissions.on_tick(&mut self.context);
        for (space, submission) in overdue.unsent {
            self.detach_unsent(space, submission);
        }
        for (space, sent) in overdue.sent {
            let id = EventId { space, number: sent.submission.event.number };
            self.start_expiry_check(id, sent, DetachCause::Deadline);
        }
        self.reads.on_tick(&self.context);
        self.dispatch_read_results();
        self.lookups.on_tick(self.context.now);
        self.context.sealing.remove_expired_declarations(self.context.now);
        self.time_out_detached();
        self.time_out_update_lookups();
        self.time_out_bot_checks();
    }

    /// When `flush` is due. It is not in the future while something is ready to be sent.
    pub fn next_deadline(&self) -> Timestamp {
        let is_idle = self.context.pending_submission_count == 0
            && self.reads.count_pending() == 0
            && self.lookups.is_idle()
            && self.assembler.is_idle()
            && self.stalled_headers.is_empty();
        let idle_deadline = (self.next_ping_at.min(self.context.sessions.get_login_deadline()))
            .min(self.context.followers.get_deadline());
        if self.submissions.can_send()
            || self.reads.can_send()
            || self.lookups.can_send()
            || !self.lookup_replies.is_empty()
            || !self.context.sessions.outputs.is_empty()
        {
            self.context.now
        } else if is_idle {
            idle_deadline
        } else {
            idle_deadline.min(self.next_tick_at)
        }
    }

    pub fn pop_output(&mut self) -> Option<ClientOutput> {
        self.context.sessions.outputs.pop_output()
    }

    pub(crate) fn pop_queued_output(&mut self) -> Option<QueuedOutput> {
        self.context.sessions.outputs.pop_entry()
    }

    pub fn pop_event(&mut self) -> Option<ClientEvent> {
        pop_or_rewind(&mut self.context.events)
    }

    /// The committee of the latest known epoch.
    pub fn committee(&self) -> &Committee {
        self.context.verifier.committees.latest()
    }

    pub fn committee_changes(&self) -> &[CertifiedCommitteeChange] {
        self.context.verifier.committees.changes()
    }

    /// After `set_topology`, a removed node remains as an entry without groups.
    pub fn topology(&self) -> &Topology {
        &self.topology
    }

    pub fn statistics(&self) -> ClientStatistics {
        self.context.statistics
    }

    /// Whether at least three nodes of every shard have sent their `Welcome`. With
    /// `connects_on_demand`, only the groups that calls have used count.
    pub fn is_ready(&self) -> bool {
        let sessions = &self.context.sessions;
        (sessions.iter_shards().filter(|&shard| self.is_group_needed(sessions.get_group(shard))))
            .all(|shard| sessions.list_connected(shard).len() >= QUORUM)
    }

    fn is_group_needed(&self, group: GroupId) -> bool {
        !self.context.config.connects_on_demand || self.context.sessions.is_group_used(group)
    }

    /// Whether the driver must keep a connection open to `node`.
    pub fn is_node_needed(&self, node: NodeIndex) -> bool {
        let sessions = &self.context.sessions;
        if let Some(address) = self.context.followers.find_address(node) {
            let mut groups = sessions.iter_shards().map(|shard| sessions.get_group(shard));
            return groups
                .any(|group| address.groups.contains(&group) && self.is_group_needed(group));
        }
        let groups = sessions.list_hosted_groups(node);
        groups.iter().any(|&group| self.is_group_needed(group) || Some(group) == self.probed_group)
    }

    /// Whether the connection to `node` has delivered a valid `Welcome`.
    pub fn is_connected(&self, node: NodeIndex) -> bool {
        let is_connected = self.context.followers.has_session(node);
        is_connected.unwrap_or_else(|| self.context.sessions.has_received_welcome(node))
    }

    /// The address of `node`, and the TLS key that it must have.
    pub(crate) fn get_endpoint(&self, node: NodeIndex) -> (&str, PublicKey) {
        if let Some(follower) = self.context.followers.find_address(node) {
            return (&follower.client_address, follower.tls_key);
        }
        let address = &self.topology.nodes[node];
        (&address.client_address, self.committee().operators[address.operator.index()].tls_key)
    }

    /// What `node` has reported on its current connection, one round trip after its `Welcome`.
    pub fn get_node_versions(&self, node: NodeIndex) -> Option<NodeVersions> {
        self.context.sessions.get_versions(node)
    }

    /// Whether two of the shard's nodes, and so an honest one, served only `version` and later
    /// protocols when they connected.
    pub fn requires_protocol(&self, shard: ShardId, version: u32) -> Result<bool, InputError> {
        self.context.sessions.check_shard(shard)?;
        let nodes = self.context.sessions.get_nodes(shard).into_iter().flatten();
        let nodes = nodes.filter(|node| self.min_protocol_versions.get(node) >= Some(&version));
        Ok(nodes.count() >= WEAK_QUORUM)
    }

    pub fn list_connected_operators(&self, shard: ShardId) -> OperatorSet {
        let sessions = &self.context.sessions;
        sessions.check_shard(shard).map_or(OperatorSet::EMPTY, |_| sessions.list_connected(shard))
    }

    /// The median of the replicas' clocks. `None` until three are known, or two agree.
    pub fn estimate_shard_time(&self, now: Timestamp, shard: ShardId) -> Option<Timestamp> {
        self.context.sessions.check_shard(shard).ok()?;
        self.context.sessions.estimate_time(now, shard)
    }

    pub fn count_pending_submissions(&self) -> usize {
        self.context.pending_submission_count
    }

    /// The size of the batches that are waiting for a third signature.
    pub fn count_buffered_bytes(&self) -> usize {
        self.assembler.count_buffered_bytes()
    }
}

fn measure_encoding(value: &impl serde::Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("protocol types always encode")
}

/// An empty queue restarts at the beginning of its buffer. It would otherwise cycle through the
/// capacity of its largest burst, and evict that much from the cache.
fn pop_or_rewind<T>(queue: &mut VecDeque<T>) -> Option<T> {
    if queue.is_empty() {
        queue.clear();
    }
    queue.pop_front()
}

/// Frees what a burst allocated, because each access to a sparse table misses the cache.
fn shrink_table<K: Eq + std::hash::Hash, V>(table: &mut foldhash::HashMap<K, V>) {
    table.shrink_to(8 * table.len().max(16));
}
