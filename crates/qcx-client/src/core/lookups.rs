//! Searches of certified history, at one replica after another.
//!
//! A result proves itself, so one replica suffices. Absence and denial need several. A caller waits
//! for an outcome, so its lookup is hedged: a second replica gets it long before the timeout.

use super::calls::{CallTable, Classified, MAX_CALLS_IN_FLIGHT};
use super::context::Context;
use super::feeds::Feeds;
use super::messages::LeafSource;
use super::types::{EventId, FeedId, NodeIndex, OperatorSet};
use super::update_lookups::UpdateId;
use qcx_protocol::message::{CallId, ClientMessage, Lookup};
use qcx_protocol::*;
use std::collections::BTreeMap;
use std::time::Duration;

/// More lookups than this are bulk work, whose throughput hedging would halve.
const MAX_HEDGED_LOOKUPS: usize = 128;
/// Only an isolated lookup is hedged at once, so that a retry storm does not cost the nodes twice.
const HEDGE_DELAY: Duration = Duration::from_millis(20);
/// The voters get a lookup of one result after this time. The follower's answer still counts.
const FOLLOWER_TIMEOUT: Duration = Duration::from_millis(100);
/// After two voters have reported a target as pruned, the others and the followers have this time to find it.
const PRUNED_SEARCH_TIMEOUT: Duration = Duration::from_secs(3);
/// Between two lookups that are hedged at once.
const MIN_HEDGE_INTERVAL: Duration = Duration::from_millis(100);
/// Applies while few of the lookups are of feeds, whose replies are far larger.
const MAX_OUTCOMES_IN_FLIGHT: usize = 1024;
/// An outcome comes in a leaf of up to 64 KiB. More bytes than this would queue past the timeout.
const MAX_OUTCOME_BYTES_IN_FLIGHT: usize = 4 << 20;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum LookupTarget {
    Outcome(EventId),
    Update(UpdateId),
    /// The update that a `BotCheck` awaits.
    Bot(UpdateId),
    Feed(FeedId),
    /// The gaps in the feeds of the group that has this first shard.
    Gaps(ShardId),
}

impl LookupTarget {
    fn shard(self) -> ShardId {
        match self {
            Self::Outcome(event) => event.space.shard,
            Self::Feed(feed) | Self::Update((feed, _)) | Self::Bot((feed, _)) => feed.shard(),
            Self::Gaps(shard) => shard,
        }
    }
}

/// A response that did not contain the target.
#[derive(Clone, Copy)]
pub(super) enum LookupMiss {
    Absent,
    Unauthorized,
    Pruned,
    Inconclusive,
}

/// The operators that reported each kind of miss.
#[derive(Clone, Copy, Default)]
pub(super) struct MissReports {
    pub absent: OperatorSet,
    pub unauthorized: OperatorSet,
    pruned: OperatorSet,
    /// Two operators, and so an honest one, report that, and each other one and each follower has had its turn.
    pub is_pruned: bool,
}

struct PendingLookup {
    target: LookupTarget,
    /// `None` for `LookupTarget::Feed` and `LookupTarget::Gaps`.
    lookup: Option<Lookup>,
    attempt_count: u32,
    /// The recipient of the latest attempt.
    operator: OperatorId,
    /// The recipients of this round that have not responded.
    awaited: OperatorSet,
    /// Still set at the next attempt only after a timeout.
    is_timer_running: bool,
    /// Whether the timer only starts the hedge, so that the first recipient is still awaited.
    is_hedge_delayed: bool,
    /// Whether the only attempt so far went to a follower, which has not responded.
    is_at_follower: bool,
    has_started: bool,
    /// The followers that have got the lookup, and whether each has completed its search.
    asked_followers: BTreeMap<NodeIndex, bool>,
    /// When two voters first reported the target as pruned.
    pruned_at: Option<Timestamp>,
    reports: MissReports,
}

impl Classified for PendingLookup {
    type Class = ();

    fn get_class(&self) {}
}

impl PendingLookup {
    fn create_lookup(&self, context: &Context, feeds: &Feeds, call: CallId) -> Lookup {
        match self.target {
            LookupTarget::Outcome(_) | LookupTarget::Update(_) | LookupTarget::Bot(_) => {
                self.lookup.clone().expect("the target has a lookup")
            }
            LookupTarget::Feed(id) => feeds.create_own_lookup(context, id),
            LookupTarget::Gaps(shard) => Lookup::Feeds(feeds.list_gaps(context, shard, call)),
        }
    }

    /// Gives the first attempt to a follower, if one is usable, and returns its timeout.
    fn ask_follower(
        &mut self,
        context: &mut Context,
        feeds: &Feeds,
        call: CallId,
    ) -> Option<Duration> {
        self.is_at_follower = false;
        if std::mem::replace(&mut self.has_started, true) {
            return None;
        }
        let group = context.sessions.get_group(self.target.shard());
        let node = context.followers.select_follower(context.now, group)?;
        self.send_to_follower(context, feeds, call, node);
        self.is_at_follower = true;
        let is_bulk = matches!(self.target, LookupTarget::Feed(_) | LookupTarget::Gaps(_));
        Some(if is_bulk { context.config.compute_call_timeout(0) } else { FOLLOWER_TIMEOUT })
    }

    fn send_to_follower(
        &mut self,
        context: &mut Context,
        feeds: &Feeds,
        call: CallId,
        node: NodeIndex,
    ) {
        let lookup = self.create_lookup(context, feeds, call);
        context.followers.send_lookup(&mut context.sessions, node, call, lookup);
        self.asked_followers.insert(node, false);
    }

    /// Any follower may have kept what the voters have pruned, even one that is not current.
    fn ask_remaining_followers(&mut self, context: &mut Context, feeds: &Feeds, call: CallId) {
        let group = context.sessions.get_group(self.target.shard());
        for node in Vec::from_iter(context.followers.iter_followers(context.now, group)) {
            if !self.asked_followers.contains_key(&node)
                && context.followers.has_session(node) == Some(true)
            {
                self.send_to_follower(context, feeds, call, node);
            }
        }
    }

    /// Call when two voters report the target as pruned. A search of an archive can outlast an attempt.
    fn check_search_ended(&mut self, context: &Context) -> bool {
        let Context { now, followers, sessions, .. } = context;
        let (shard, pruned_at) = (self.target.shard(), *self.pruned_at.get_or_insert(*now));
        let mut nodes = followers.iter_followers(*now, sessions.get_group(shard));
        let MissReports { absent, unauthorized, pruned, .. } = self.reports;
        let has_missed =
            |operator| [absent, unauthorized, pruned].iter().any(|set| set.contains(operator));
        *now >= pruned_at + PRUNED_SEARCH_TIMEOUT
            || (OperatorId::ALL.into_iter().all(has_missed)
                && nodes.all(|node| self.asked_followers.get(&node) == Some(&true)))
    }

    fn is_round_complete(&self) -> bool {
        self.attempt_count.is_multiple_of(OPERATOR_COUNT as u32)
    }

    /// Adds the next operators to `awaited`, until it has `fanout` of them or the round ends.
    fn select_recipients(
        &mut self,
        connected: OperatorSet,
        slow_operator: Option<OperatorId>,
        fanout: usize,
    ) -> OperatorSet {
        let mut recipients = OperatorSet::EMPTY;
        while recipients.is_empty() || (self.awaited.len() < fanout && !self.is_round_complete()) {
            let avoided = slow_operator.filter(|_| self.attempt_count < QUORUM as u32);
            let successor = (1..=OPERATOR_COUNT)
                .map(|step| OperatorId::ALL[(self.operator.index() + step) % OPERATOR_COUNT])
                .filter(|&operator| {
                    connected.contains(operator) && !self.awaited.contains(operator)
                })
                .min_by_key(|&operator| Some(operator) == avoided);
            let Some(operator) = successor else { break };
            self.operator = operator;
            self.attempt_count += 1;
            self.awaited.insert(operator);
            recipients.insert(operator);
        }
        recipients
    }
}

#[derive(Default)]
pub(super) struct Lookups {
    table: CallTable<PendingLookup>,
    calls: BTreeMap<LookupTarget, CallId>,
    /// The operator that timed out last. No lookup starts with it.
    slow_operator: Option<OperatorId>,
    /// How many outcomes may be in flight beyond `MAX_CALLS_IN_FLIGHT`.
    extra_outcome_count: usize,
    next_immediate_hedge_at: Timestamp,
}

impl Lookups {
    pub fn is_idle(&self) -> bool {
        self.calls.is_empty()
    }

    /// Whether so many lookups are pending that their replies arrive together.
    pub fn is_busy(&self) -> bool {
        self.calls.len() > MAX_CALLS_IN_FLIGHT
    }

    /// Widens the window by one if replies of this size leave room, and narrows it otherwise.
    pub fn record_reply_size(&mut self, byte_count: usize) {
        let limit = MAX_OUTCOMES_IN_FLIGHT.min(MAX_OUTCOME_BYTES_IN_FLIGHT / byte_count.max(1));
        let count = self.extra_outcome_count;
        self.extra_outcome_count =
            if MAX_CALLS_IN_FLIGHT + count < limit { count + 1 } else { count.saturating_sub(1) };
    }

    pub fn can_send(&self) -> bool {
        self.table.can_start_attempt()
    }

    pub fn is_pending(&self, call: CallId) -> bool {
        self.table.contains(call)
    }

    pub fn get_leaf_source(&mut self, call: CallId) -> LeafSource {
        match self.table.get_mut(call).map(|pending| &pending.target) {
            Some(LookupTarget::Outcome(_)) => LeafSource::OutcomeLookup,
            _ => LeafSource::History,
        }
    }

    pub fn on_tick(&mut self, now: Timestamp) {
        self.table.requeue_due_calls(now);
    }

    /// Ends the attempts that the node's previous connection has lost.
    pub fn on_session_opened(&mut self, context: &Context, node: NodeIndex) {
        let operator = context.sessions.get_operator(node);
        for &group in context.sessions.list_hosted_groups(node) {
            let attempts = self.table.iter_attempts(group);
            let lost = attempts.filter(|(_, pending)| pending.awaited.contains(operator));
            for call in Vec::from_iter(lost.map(|(call, _)| call)) {
                self.table.end_attempt(call, None);
            }
        }
    }

    /// Replaces any lookup of `target`. The lookup continues until `cancel_lookup`.
    pub fn start_lookup(
        &mut self,
        context: &mut Context,
        target: LookupTarget,
        lookup: Option<Lookup>,
    ) {
        self.cancel_lookup(target);
        let call = context.sessions.allocate_call();
        let pending = PendingLookup {
            target,
            lookup,
            attempt_count: 0,
            operator: OperatorId::ALL[(call ^ context.config.seed) as usize % OPERATOR_COUNT],
            awaited: OperatorSet::EMPTY,
            is_timer_running: false,
            is_hedge_delayed: false,
            is_at_follower: false,
            has_started: false,
            asked_followers: BTreeMap::new(),
            pruned_at: None,
            reports: MissReports::default(),
        };
        self.calls.insert(target, call);
        let group = context.sessions.get_group(target.shard());
        match target {
            // The updates behind a gap fill a bounded buffer meanwhile.
            LookupTarget::Gaps(_) => self.table.insert_first(group, call, pending),
            _ => self.table.insert(group, call, pending),
        }
    }

    /// Gives the first attempt of the new lookup of `target` to a voter.
    pub fn skip_follower(&mut self, target: LookupTarget) {
        if let Some(pending) = self.calls.get(&target).and_then(|&call| self.table.get_mut(call)) {
            pending.has_started = true;
        }
    }

    pub fn cancel_lookup(&mut self, target: LookupTarget) {
        if let Some(call) = self.calls.remove(&target) {
            self.table.remove(call);
        }
    }

    /// Each attempt takes the current indexes from `feeds`, so that it fetches no update that has
    /// arrived since the lookup started.
    pub fn send_lookups(&mut self, context: &mut Context, feeds: &Feeds) {
        let can_hedge = self.calls.len() <= MAX_HEDGED_LOOKUPS;
        // Outcomes sort before feeds.
        self.table.max_calls_in_flight = match self.calls.keys().nth_back(MAX_CALLS_IN_FLIGHT) {
            Some(LookupTarget::Outcome(_)) => MAX_CALLS_IN_FLIGHT + self.extra_outcome_count,
            _ => MAX_CALLS_IN_FLIGHT,
        };
        self.table.start_attempts(|call, pending| {
            if let Some(timeout) = pending.ask_follower(context, feeds, call) {
                return context.now + timeout;
            }
            if pending.pruned_at.is_some() {
                pending.ask_remaining_followers(context, feeds, call);
            }
            if std::mem::take(&mut pending.is_timer_running) {
                self.slow_operator = pending.awaited.iter().next();
                if !pending.is_hedge_delayed {
                    pending.awaited = OperatorSet::EMPTY;
                }
            }
            let shard = pending.target.shard();
            let round_count = pending.attempt_count / OPERATOR_COUNT as u32;
            let is_hedged = can_hedge && matches!(pending.target, LookupTarget::Outcome(_));
            let is_first_attempt = is_hedged && pending.attempt_count == 0;
            let is_isolated = self.calls.len() == 1 && context.now >= self.next_immediate_hedge_at;
            pending.is_hedge_delayed = is_first_attempt && !is_isolated;
            if is_first_attempt && is_isolated {
                self.next_immediate_hedge_at = context.now + MIN_HEDGE_INTERVAL;
            }
            let recipients = pending.select_recipients(
                context.sessions.list_connected(shard),
                self.slow_operator,
                if is_hedged && !pending.is_hedge_delayed { WEAK_QUORUM } else { 1 },
            );
            if pending.awaited.is_empty() {
                return context.now;
            }
            let lookup = pending.create_lookup(context, feeds, call);
            let message = ClientMessage::Lookup { call, lookup };
            context.sessions.send_message(shard, recipients, &message);
            context.statistics.lookup_count += recipients.len() as u64;
            pending.is_timer_running = true;
            let timeout = if pending.is_hedge_delayed {
                HEDGE_DELAY
            } else {
                context.config.compute_call_timeout(round_count)
            };
            context.now + context.sessions.estimate_round_trip(shard) + timeout
        });
    }

    /// Moves on to the voters. A follower's miss proves nothing, so the reports stay unchanged.
    /// Unless it `has_searched`, the follower may get the lookup again.
    pub fn end_follower_attempt(
        &mut self,
        call: CallId,
        node: NodeIndex,
        has_searched: bool,
    ) -> Option<(LookupTarget, MissReports)> {
        let pending = self.table.get_mut(call)?;
        pending.asked_followers.remove(&node);
        pending.asked_followers.extend(has_searched.then_some((node, true)));
        let result = (pending.target, pending.reports);
        if std::mem::take(&mut pending.is_at_follower) {
            self.table.end_attempt(call, None);
        }
        Some(result)
    }

    /// Moves on to the next operator, with a backoff after each round of four.
    pub fn on_miss(
        &mut self,
        context: &Context,
        node: NodeIndex,
        call: CallId,
        miss: LookupMiss,
    ) -> Option<(LookupTarget, MissReports)> {
        let pending = self.table.get_mut(call)?;
        let operator = context.sessions.get_operator(node);
        match miss {
            _ if !context.sessions.hosts_shard(node, pending.target.shard()) => return None,
            LookupMiss::Absent => pending.reports.absent.insert(operator),
            LookupMiss::Unauthorized => pending.reports.unauthorized.insert(operator),
            LookupMiss::Pruned => pending.reports.pruned.insert(operator),
            LookupMiss::Inconclusive => {}
        }
        pending.reports.is_pruned = pending.reports.pruned.len() >= WEAK_QUORUM
            && pending.attempt_count >= OPERATOR_COUNT as u32
            && pending.awaited.iter().all(|awaited| awaited == operator)
            && pending.check_search_ended(context);
        let result = (pending.target, pending.reports);
        if pending.awaited.contains(operator) {
            pending.awaited.remove(operator);
            pending.is_timer_running = false;
            let round_count = pending.attempt_count / OPERATOR_COUNT as u32;
            let retry_at = pending.is_round_complete().then(|| {
                pending.awaited = OperatorSet::EMPTY;
                context.now + context.config.compute_backoff(round_count - 1, call)
            });
            self.table.end_attempt(call, retry_at);
        }
        Some(result)
    }
}
