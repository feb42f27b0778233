//! Delivers account and market feeds in index order, and fills gaps from history.

use super::context::Context;
use super::lookups::{LookupTarget, Lookups, MissReports};
use super::types::{ClientEvent, FeedId, FeedStart, KeyId, NodeIndex, OperatorSet};
use foldhash::HashMap;
use qcx_protocol::message::{ClientMessage, Lookup};
use qcx_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

/// Updates behind gaps, over all feeds. Further ones are dropped and fetched from history.
const MAX_BUFFERED_UPDATES: usize = 16_384;

struct Feed {
    /// The key that reads an account feed.
    key: Option<KeyId>,
    /// `None` until the first update of a `FeedStart::Live` subscription.
    next_index: Option<u64>,
    /// The highest index that is known to exist.
    known_index: u64,
    /// The `first_index` of the running lookup.
    lookup_index: Option<u64>,
    /// Whether updates beyond `known_index` may have been missed.
    is_end_unknown: bool,
    start: FeedStart,
}

#[derive(Default)]
pub(super) struct Feeds {
    feeds: HashMap<FeedId, Feed>,
    /// The keys of `feeds`, for deterministic iteration.
    feed_ids: BTreeSet<FeedId>,
    buffer: BTreeMap<(FeedId, u64), ClientEvent>,
    last_polled: Option<FeedId>,
}

impl Feeds {
    pub fn get_next_index(&self, id: FeedId) -> Option<u64> {
        self.feeds.get(&id)?.next_index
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
        let mut feed =
            Feed { key, next_index, known_index: 0, lookup_index: None, is_end_unknown, start };
        feed.update_lookup(context, lookups, id);
        self.feeds.insert(id, feed);
        self.feed_ids.insert(id);
    }

    pub fn remove_feed(&mut self, lookups: &mut Lookups, id: FeedId) {
        if self.feeds.remove(&id).is_some() {
            self.feed_ids.remove(&id);
            self.buffer.extract_if((id, 0)..=(id, u64::MAX), |_, _| true).for_each(drop);
            lookups.cancel_lookup(LookupTarget::Feed(id));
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
        let Some(feed) = self.feeds.get_mut(&id) else { return };
        let next_index = feed.next_index.get_or_insert(index);
        feed.known_index = feed.known_index.max(index);
        if index == *next_index {
            while let Some(next_event) = event {
                context.events.push_back(next_event);
                *next_index += 1;
                event = self.buffer.remove(&(id, *next_index));
            }
        } else if index > *next_index && self.buffer.len() < MAX_BUFFERED_UPDATES {
            self.buffer.extend(event.map(|event| ((id, index), event)));
        }
        feed.update_lookup(context, lookups, id);
    }

    /// Call after the updates in a lookup's response have passed through `on_update`.
    pub fn on_lookup_response(
        &mut self,
        context: &mut Context,
        lookups: &mut Lookups,
        id: FeedId,
        reports: MissReports,
    ) {
        let Some(feed) = self.feeds.get_mut(&id) else { return };
        let is_denied = reports.unauthorized.len() >= QUORUM;
        let may_be_unregistered = feed.start == FeedStart::Upcoming(1) && feed.known_index == 0;
        if feed.lookup_index != feed.next_index {
            feed.lookup_index = None;
        } else if is_denied && !may_be_unregistered {
            self.remove_feed(lookups, id);
            return context.events.push_back(ClientEvent::FeedUnauthorized(id));
        } else if is_denied || reports.absent.len() >= QUORUM {
            // Any three operators include an honest signer of every certified update.
            feed.is_end_unknown = false;
        }
        feed.update_lookup(context, lookups, id);
    }

    pub fn synchronize_feed(&mut self, context: &mut Context, lookups: &mut Lookups, id: FeedId) {
        if let Some(feed) = self.feeds.get_mut(&id).filter(|feed| feed.next_index.is_some()) {
            feed.is_end_unknown = true;
            // Reports of absence from before this call do not count.
            feed.lookup_index = None;
            feed.update_lookup(context, lookups, id);
        }
    }

    /// Synchronizes one feed, in rotation. This finds a last update that only one node delivered.
    pub fn poll_next_feed(&mut self, context: &mut Context, lookups: &mut Lookups) {
        let start = self.last_polled.map_or(Bound::Unbounded, Bound::Excluded);
        let next = self.feed_ids.range((start, Bound::Unbounded)).next();
        self.last_polled = next.or(self.feed_ids.first()).copied();
        if let Some(id) = self.last_polled.filter(|id| self.feeds[id].lookup_index.is_none()) {
            self.synchronize_feed(context, lookups, id);
        }
    }

    pub fn on_session_opened(
        &mut self,
        context: &mut Context,
        lookups: &mut Lookups,
        node: NodeIndex,
    ) {
        let operators = OperatorSet::from_iter([context.sessions.get_operator(node)]);
        let is_hosted = |id: &FeedId| context.sessions.hosts_shard(node, id.shard());
        for id in self.feed_ids.iter().copied().filter(is_hosted).collect::<Vec<_>>() {
            if let FeedId::Market(shard) = id {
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
    /// Starts or cancels the feed's lookup, depending on whether updates may be missing.
    fn update_lookup(&mut self, context: &mut Context, lookups: &mut Lookups, id: FeedId) {
        let Some(first_index) = self.next_index else { return };
        let is_incomplete = self.is_end_unknown || first_index <= self.known_index;
        if is_incomplete && self.lookup_index.is_none() {
            self.lookup_index = Some(first_index);
            let lookup = match (id, self.key) {
                (FeedId::Account(shard, account), Some(key)) => {
                    let key = context.sessions.get_key(key).public_key();
                    Lookup::AccountFeed { shard, account, key, first_index }
                }
                _ => Lookup::MarketFeed { shard: id.shard(), first_index },
            };
            lookups.start_lookup(context, LookupTarget::Feed(id), lookup);
        } else if !is_incomplete && self.lookup_index.take().is_some() {
            lookups.cancel_lookup(LookupTarget::Feed(id));
        }
    }
}
