//! Delivers account and market feeds in index order, and fills gaps from history.
//!
//! The gaps of a group's feeds share one lookup, so that a node reads each batch once and the client
//! verifies each header once. A feed's own lookup finds its end, or that it may not be read.

use super::context::Context;
use super::lookups::{LookupTarget, Lookups, MissReports};
use super::types::{ClientEvent, FeedId, FeedStart, KeyId, NodeIndex, OperatorSet};
use foldhash::{HashMap, HashSet};
use qcx_protocol::message::{
    CallId, ClientMessage, FeedRange, FeedReader, Lookup, MAX_FEED_RANGES, MAX_LOOKUP_REPLY_BATCHES,
};
use qcx_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

/// Updates behind gaps, over all feeds. Further ones are dropped and fetched from history.
const MAX_BUFFERED_UPDATES: usize = 16_384;
const POLLS_PER_ROTATION: usize = 5;
/// Bounds the polls of one interval that other lookups can queue behind.
const MAX_CONCURRENT_POLLS: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
enum FeedLookup {
    Idle,
    Own { first_index: u64 },
    Shared,
}

struct Feed {
    /// The key that reads an account feed.
    key: Option<KeyId>,
    /// `None` until the first update of a `FeedStart::Live` subscription.
    next_index: Option<u64>,
    /// The highest index that is known to exist.
    known_index: u64,
    /// The updates above this index, up to `known_index`, are delivered or buffered.
    last_missing_index: u64,
    lookup: FeedLookup,
    /// The `next_index` for which the shared lookup failed at three operators.
    unshared_index: Option<u64>,
    /// Whether a full reply suggests that many updates follow `known_index`.
    is_far_behind: bool,
    /// Whether updates beyond `known_index` may have been missed.
    is_end_unknown: bool,
    /// The operators that have reported no further update since `is_end_unknown` was set.
    end_reporters: OperatorSet,
    start: FeedStart,
}

/// The feeds with `FeedLookup::Shared`, by the first shard of their group. No set is empty.
type SharedFeeds = BTreeMap<ShardId, BTreeSet<FeedId>>;

#[derive(Default)]
pub(super) struct Feeds {
    feeds: HashMap<FeedId, Feed>,
    /// The keys of `feeds`, for deterministic iteration.
    feed_ids: BTreeSet<FeedId>,
    buffer: BTreeMap<(FeedId, u64), ClientEvent>,
    shared: SharedFeeds,
    delivered_count: u64,
    last_polled: Option<FeedId>,
    /// The polls of the current interval that have not started.
    due_poll_count: usize,
    /// The polls of the current interval that have started and not ended.
    active_polls: HashSet<FeedId>,
    pub watched_accounts: HashSet<AccountId>,
    /// The feeds of `watched_accounts` that have had an update without a subscription.
    pub announced_feeds: BTreeSet<(AccountId, ShardId)>,
    /// Whether such an update may have passed unnoticed.
    pub has_missed_announcements: bool,
}

impl Feeds {
    pub fn get_next_index(&self, id: FeedId) -> Option<u64> {
        self.feeds.get(&id)?.next_index
    }

    pub fn has_lookup(&self, id: FeedId) -> bool {
        self.feeds.get(&id).is_some_and(|feed| feed.lookup != FeedLookup::Idle)
    }

    pub fn prefetch_feed(&self, id: FeedId) {
        self.feeds.get(&id).into_iter().for_each(prefetch::prefetch);
    }

    pub fn delivered_count(&self) -> u64 {
        self.delivered_count
    }

    pub fn add_feed(
        &mut self,
        context: &mut Context,
        lookups: &mut Lookups,
        id: FeedId,
        key: Option<KeyId>,
        start: FeedStart,
    ) {
        self.remove_feed(lookups, id);
        let next_index = match start {
            FeedStart::Resume(index) | FeedStart::Upcoming(index) => Some(index.max(1)),
            FeedStart::Live => None,
        };
        let is_end_unknown = matches!(start, FeedStart::Resume(_));
        let mut feed = Feed {
            key,
            next_index,
            known_index: 0,
            last_missing_index: 0,
            lookup: FeedLookup::Idle,
            unshared_index: None,
            is_far_behind: false,
            is_end_unknown,
            end_reporters: OperatorSet::EMPTY,
            start,
        };
        feed.update_lookup(context, lookups, &mut self.shared, id);
        self.feeds.insert(id, feed);
        self.feed_ids.insert(id);
    }

    pub fn remove_feed(&mut self, lookups: &mut Lookups, id: FeedId) {
        if let Some(mut feed) = self.feeds.remove(&id) {
            self.feed_ids.remove(&id);
            self.active_polls.remove(&id);
            self.buffer.extract_if((id, 0)..=(id, u64::MAX), |_, _| true).for_each(drop);
            feed.cancel_lookup(lookups, &mut self.shared, id);
        }
    }

    /// Records that update `index` exists. `event` is `None` if it has no certificate yet.
    pub fn on_update(
        &mut self,
        context: &mut Context,
        lookups: &mut Lookups,
        id: FeedId,
        index: u64,
        mut event: Option<ClientEvent>,
    ) {
        let Some(feed) = self.feeds.get_mut(&id) else {
            if let FeedId::Account(shard, account) = id
                && self.watched_accounts.contains(&account)
            {
                self.announced_feeds.insert((account, shard));
            }
            return;
        };
        let next_index = feed.next_index.get_or_insert(index);
        if index > (feed.known_index + 1).max(*next_index) {
            feed.last_missing_index = index - 1;
        }
        feed.known_index = feed.known_index.max(index);
        feed.is_far_behind &= index <= *next_index;
        match event {
            Some(_) if index == *next_index => {
                while let Some(next_event) = event {
                    let is_unsupported = matches!(next_event, ClientEvent::UnsupportedUpdate(..));
                    context.events.push_back(next_event);
                    if is_unsupported {
                        return self.remove_feed(lookups, id);
                    }
                    *next_index += 1;
                    self.delivered_count += 1;
                    event = self.buffer.remove(&(id, *next_index));
                }
            }
            Some(event) if index > *next_index && self.buffer.len() < MAX_BUFFERED_UPDATES => {
                self.buffer.insert((id, index), event);
            }
            _ => feed.last_missing_index = feed.last_missing_index.max(index),
        }
        feed.update_lookup(context, lookups, &mut self.shared, id);
    }

    /// Call before `on_update` if three sessions have just certified update `index`. Two honest nodes
    /// then announce all later ones. No lookup could find the end of a feed that grows in each round trip.
    pub fn confirm_live_delivery(&mut self, id: FeedId, index: u64) {
        if let Some(feed) = self.feeds.get_mut(&id)
            && feed.is_end_unknown
            && feed.next_index == Some(index)
        {
            feed.is_end_unknown = false;
            self.active_polls.remove(&id);
        }
    }

    pub fn create_own_lookup(&self, context: &Context, id: FeedId) -> Lookup {
        let (feed, shard) = (&self.feeds[&id], id.shard());
        let first_index = feed.next_index.expect("a feed with a lookup has a next_index");
        match feed.get_reader(context, id) {
            Some(FeedReader { account, key }) => {
                Lookup::AccountFeed { shard, account, key, first_index }
            }
            None => Lookup::MarketFeed { shard, first_index },
        }
    }

    /// Returns the ranges of a shared lookup. If there are too many, `call` selects among them.
    pub fn list_gaps(
        &self,
        context: &Context,
        first_shard: ShardId,
        call: CallId,
    ) -> Vec<FeedRange> {
        let ids = &self.shared[&first_shard];
        let selected = ids.iter().cycle().skip(call as usize * MAX_FEED_RANGES % ids.len());
        let ranges = selected.take(ids.len().min(MAX_FEED_RANGES)).filter_map(|id| {
            let feed = &self.feeds[id];
            Some(FeedRange {
                shard: id.shard(),
                reader: feed.get_reader(context, *id),
                first_index: feed.next_index?,
                last_index: if feed.is_far_behind { u64::MAX } else { feed.last_missing_index },
            })
        });
        ranges.collect()
    }

    /// Handles a response to a shared lookup that advanced no feed.
    pub fn on_gap_lookup_miss(
        &mut self,
        context: &mut Context,
        lookups: &mut Lookups,
        first_shard: ShardId,
        reports: MissReports,
    ) {
        let has_failed =
            reports.is_pruned || reports.absent.len().max(reports.unauthorized.len()) >= QUORUM;
        for id in self.shared[&first_shard].clone() {
            let feed = self.feeds.get_mut(&id).expect("a removed feed leaves the shared lookup");
            feed.is_far_behind = false;
            feed.unshared_index = feed.next_index.filter(|_| has_failed);
            feed.update_lookup(context, lookups, &mut self.shared, id);
        }
    }

    /// Call after the updates in a lookup's response have passed through `on_update`.
    pub fn on_lookup_response(
        &mut self,
        context: &mut Context,
        lookups: &mut Lookups,
        id: FeedId,
        reports: MissReports,
        batch_count: usize,
    ) {
        let Some(feed) = self.feeds.get_mut(&id) else { return };
        let is_denied = reports.unauthorized.len() >= QUORUM;
        let may_be_unregistered = feed.start == FeedStart::Upcoming(1) && feed.known_index == 0;
        feed.is_far_behind = batch_count >= MAX_LOOKUP_REPLY_BATCHES;
        // A report of absence still holds after live updates have advanced the feed.
        reports.absent.iter().for_each(|operator| feed.end_reporters.insert(operator));
        // Any three operators include an honest signer of every certified update.
        feed.is_end_unknown &= feed.end_reporters.len() < QUORUM;
        if feed.next_index.is_some_and(|first_index| feed.lookup != FeedLookup::Own { first_index })
        {
            feed.cancel_lookup(lookups, &mut self.shared, id);
        } else if let Some(index) = feed.next_index.filter(|_| reports.is_pruned) {
            self.remove_feed(lookups, id);
            return context.events.push_back(ClientEvent::FeedPruned(id, index));
        } else if is_denied && !may_be_unregistered {
            self.remove_feed(lookups, id);
            return context.events.push_back(ClientEvent::FeedUnauthorized(id));
        } else if is_denied {
            feed.is_end_unknown = false;
        }
        if !feed.is_end_unknown {
            self.active_polls.remove(&id);
        }
        feed.update_lookup(context, lookups, &mut self.shared, id);
    }

    pub fn synchronize_feed(&mut self, context: &mut Context, lookups: &mut Lookups, id: FeedId) {
        if let Some(feed) = self.feeds.get_mut(&id).filter(|feed| feed.next_index.is_some()) {
            feed.is_end_unknown = true;
            // Reports of absence from before this call do not count.
            feed.end_reporters = OperatorSet::EMPTY;
            if feed.lookup != FeedLookup::Shared {
                feed.cancel_lookup(lookups, &mut self.shared, id);
            }
            feed.update_lookup(context, lookups, &mut self.shared, id);
        }
    }

    pub fn synchronize_group(
        &mut self,
        context: &mut Context,
        lookups: &mut Lookups,
        group: GroupId,
    ) {
        self.has_missed_announcements = true;
        let is_member = |id: &FeedId| context.sessions.get_group(id.shard()) == group;
        for id in self.feed_ids.iter().copied().filter(is_member).collect::<Vec<_>>() {
            self.synchronize_feed(context, lookups, id);
        }
    }

    pub fn on_shards_moved(
        &mut self,
        context: &mut Context,
        lookups: &mut Lookups,
        shards: &[ShardId],
        group: GroupId,
    ) {
        // A shard may have been the one that names its previous group's shared lookup.
        let shared_ids = Vec::from_iter(self.shared.values().flatten().copied());
        for first_shard in std::mem::take(&mut self.shared).into_keys() {
            lookups.cancel_lookup(LookupTarget::Gaps(first_shard));
        }
        for id in shared_ids {
            let feed = self.feeds.get_mut(&id).expect("a removed feed leaves the shared lookup");
            feed.lookup = FeedLookup::Idle;
            feed.update_lookup(context, lookups, &mut self.shared, id);
        }
        for &shard in
            shards.iter().filter(|&&shard| self.feeds.contains_key(&FeedId::Market(shard)))
        {
            context.followers.set_market_delivery(context.now, &mut context.sessions, shard, true);
        }
        self.synchronize_group(context, lookups, group);
    }

    /// Synchronizes feeds in rotation. This finds a last update that only one node delivered, and
    /// a revocation, of which the revoked key gets no update.
    pub fn start_poll_interval(&mut self, context: &Context) {
        let count = self.feed_ids.len().div_ceil(POLLS_PER_ROTATION);
        self.due_poll_count = count.min(context.config.max_polled_feeds);
        // The polls of a stalled group must not block those of the others.
        self.active_polls.clear();
    }

    pub fn poll_feeds(&mut self, context: &mut Context, lookups: &mut Lookups) {
        while self.due_poll_count > 0 && self.active_polls.len() < MAX_CONCURRENT_POLLS {
            self.due_poll_count -= 1;
            self.poll_next_feed(context, lookups);
        }
    }

    fn poll_next_feed(&mut self, context: &mut Context, lookups: &mut Lookups) {
        let start = self.last_polled.map_or(Bound::Unbounded, Bound::Excluded);
        let next = self.feed_ids.range((start, Bound::Unbounded)).next();
        self.last_polled = next.or(self.feed_ids.first()).copied();
        if let Some(id) = self.last_polled.filter(|id| self.feeds[id].lookup == FeedLookup::Idle) {
            self.synchronize_feed(context, lookups, id);
            if self.feeds[&id].is_end_unknown {
                self.active_polls.insert(id);
            }
        }
    }

    pub fn on_session_opened(
        &mut self,
        context: &mut Context,
        lookups: &mut Lookups,
        node: NodeIndex,
    ) {
        let operators = OperatorSet::from_iter([context.sessions.get_operator(node)]);
        self.has_missed_announcements |= context.sessions.iter_shards().any(|shard| {
            context.sessions.hosts_shard(node, shard)
                && context.sessions.list_connected(shard).len() == QUORUM
        });
        let is_hosted = |id: &FeedId| context.sessions.hosts_shard(node, id.shard());
        for id in self.feed_ids.iter().copied().filter(is_hosted).collect::<Vec<_>>() {
            if let FeedId::Market(shard) = id
                && !context.followers.delivers_market(shard)
            {
                let message = ClientMessage::SubscribeMarket { shard, is_enabled: true };
                context.sessions.send_message(shard, operators, &message);
            }
            // With three sessions, two honest nodes announce every update. With fewer, updates
            // may have passed unnoticed.
            if context.sessions.list_connected(id.shard()).len() == QUORUM {
                self.synchronize_feed(context, lookups, id);
            }
        }
    }
}

impl Feed {
    fn get_reader(&self, context: &Context, id: FeedId) -> Option<FeedReader> {
        let FeedId::Account(_, account) = id else { return None };
        Some(FeedReader { account, key: context.sessions.get_key(self.key?).public_key() })
    }

    /// Starts, changes or cancels the feed's lookup, depending on which updates may be missing.
    fn update_lookup(
        &mut self,
        context: &mut Context,
        lookups: &mut Lookups,
        shared: &mut SharedFeeds,
        id: FeedId,
    ) {
        let Some(first_index) = self.next_index else { return };
        let (shard, has_gap) = (id.shard(), first_index <= self.known_index);
        if self.is_far_behind || (has_gap && self.unshared_index != self.next_index) {
            if self.lookup != FeedLookup::Shared {
                self.cancel_lookup(lookups, shared, id);
                self.lookup = FeedLookup::Shared;
                let first_shard = context.sessions.get_first_shard_of_group(shard);
                if !shared.contains_key(&first_shard) {
                    lookups.start_lookup(context, LookupTarget::Gaps(first_shard), None);
                }
                shared.entry(first_shard).or_default().insert(id);
            }
        } else if !has_gap && !self.is_end_unknown {
            self.cancel_lookup(lookups, shared, id);
        } else if !matches!(self.lookup, FeedLookup::Own { .. }) {
            self.cancel_lookup(lookups, shared, id);
            self.lookup = FeedLookup::Own { first_index };
            lookups.start_lookup(context, LookupTarget::Feed(id), None);
        }
    }

    fn cancel_lookup(&mut self, lookups: &mut Lookups, shared: &mut SharedFeeds, id: FeedId) {
        match std::mem::replace(&mut self.lookup, FeedLookup::Idle) {
            FeedLookup::Idle => {}
            FeedLookup::Own { .. } => lookups.cancel_lookup(LookupTarget::Feed(id)),
            FeedLookup::Shared => {
                for (shard, _) in shared.extract_if(.., |_, ids| ids.remove(&id) && ids.is_empty())
                {
                    lookups.cancel_lookup(LookupTarget::Gaps(shard));
                }
            }
        }
    }
}
