//! Takes market data and history from followers, so that readers cost the voters less.
//!
//! A follower can prove results but not their absence, so it counts towards no quorum, and a lookup
//! that it cannot answer goes to the voters. So does everything while it answers no ping.

use super::ClientCore;
use super::assembler::VerifiedLeaf;
use super::context::Context;
use super::leaves::LeafFormat;
use super::lookups::LookupTarget;
use super::messages::LeafSource;
use super::sessions::{Sessions, list_lookup_keys};
use super::types::{FeedId, NodeIndex, OperatorSet};
use foldhash::HashSet;
use qcx_protocol::message::*;
use qcx_protocol::topology::FollowerAddress;
use qcx_protocol::*;
use std::collections::BTreeMap;
use std::time::Duration;

const PING_INTERVAL: Duration = Duration::from_millis(400);
/// A follower is used for this long after the client sent a ping that it has answered.
const PONG_LIFETIME: Duration = Duration::from_secs(1);
/// A connection without a pong for this long is replaced.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// A follower has withheld a market update that a lookup delivers this long after its batch.
const MAX_MARKET_UPDATE_AGE: Duration = Duration::from_secs(2);
/// A follower that has sent an invalid proof or withheld an update is not used for this long.
const SUSPENSION_DURATION: Duration = Duration::from_secs(60);
/// Each further withheld update doubles the suspension, until the follower has withheld none for this long.
const SUSPENSION_RESET_INTERVAL: Duration = Duration::from_secs(24 * 3600);

/// The follower at `index` of the topology has the node index `NodeIndex::MAX - index`.
pub(crate) const fn convert_follower_index(index: usize) -> usize {
    NodeIndex::MAX - index
}

struct Session {
    challenge: Digest,
    logged_in_keys: HashSet<PublicKey>,
    usable_until: Timestamp,
}

struct Follower {
    address: FollowerAddress,
    session: Option<Session>,
    suspended_until: Timestamp,
    /// Until then it is not selected, but it still counts in the search for pruned history.
    lagging_until: Timestamp,
    /// Of the suspension that ends at `lagging_until`.
    lagging_duration: Duration,
}

impl Follower {
    fn record_withheld_update(&mut self, now: Timestamp) {
        if now < self.lagging_until {
            return;
        }
        if now - self.lagging_until >= SUSPENSION_RESET_INTERVAL {
            self.lagging_duration = Duration::ZERO;
        }
        self.lagging_duration = SUSPENSION_DURATION.max(2 * self.lagging_duration);
        self.lagging_until = now + self.lagging_duration;
    }
}

#[derive(Default)]
pub(super) struct Followers {
    followers: Vec<Follower>,
    /// Each subscribed market feed, with the follower that delivers it instead of the voters.
    market_sources: BTreeMap<ShardId, Option<NodeIndex>>,
    /// When each of `market_sources` was last subscribed.
    subscription_times: BTreeMap<ShardId, Timestamp>,
    /// Spreads the clients over the followers.
    seed: usize,
    next_ping_at: Timestamp,
}

impl Followers {
    pub fn new(addresses: &[FollowerAddress], seed: u64) -> Self {
        let create_follower = |address: &FollowerAddress| Follower {
            address: address.clone(),
            session: None,
            suspended_until: Timestamp::ZERO,
            lagging_until: Timestamp::ZERO,
            lagging_duration: Duration::ZERO,
        };
        let followers = addresses.iter().map(create_follower).collect();
        Self { followers, seed: seed as u32 as usize, ..Self::default() }
    }

    pub fn find_address(&self, node: NodeIndex) -> Option<&FollowerAddress> {
        self.followers.get(convert_follower_index(node)).map(|follower| &follower.address)
    }

    /// Returns `None` unless `node` is a follower.
    pub fn has_session(&self, node: NodeIndex) -> Option<bool> {
        self.followers.get(convert_follower_index(node)).map(|follower| follower.session.is_some())
    }

    pub fn delivers_market(&self, shard: ShardId) -> bool {
        self.market_sources.get(&shard).is_some_and(Option::is_some)
    }

    pub fn get_deadline(&self) -> Timestamp {
        let has_session = self.followers.iter().any(|follower| follower.session.is_some());
        if has_session { self.next_ping_at } else { Timestamp::MAX }
    }

    pub fn select_follower(&self, now: Timestamp, group: GroupId) -> Option<NodeIndex> {
        let count = self.followers.len();
        let is_usable = |&index: &usize| {
            let Follower { address, session, suspended_until, lagging_until, .. } =
                &self.followers[index];
            session.as_ref().is_some_and(|session| now < session.usable_until)
                && now >= *suspended_until.max(lagging_until)
                && address.groups.contains(&group)
        };
        (0..count)
            .map(|step| (self.seed + step) % count)
            .find(is_usable)
            .map(convert_follower_index)
    }

    /// Iterates over the followers of `group` that have sent no invalid proof lately.
    pub fn iter_followers(
        &self,
        now: Timestamp,
        group: GroupId,
    ) -> impl Iterator<Item = NodeIndex> {
        let followers = self.followers.iter().enumerate().filter(move |(_, follower)| {
            now >= follower.suspended_until && follower.address.groups.contains(&group)
        });
        followers.map(|(index, _)| convert_follower_index(index))
    }

    /// Sends the logins that `lookup` needs first. `node` has a session.
    pub fn send_lookup(
        &mut self,
        sessions: &mut Sessions,
        node: NodeIndex,
        call: CallId,
        lookup: Lookup,
    ) {
        let Follower { address, session, .. } = &mut self.followers[convert_follower_index(node)];
        let session = session.as_mut().expect("a selected follower has a session");
        // The operators' nodes deliver a feed's later updates.
        sessions.advance_lookup_logins(&lookup);
        for key in
            list_lookup_keys(&lookup).into_iter().filter(|&key| session.logged_in_keys.insert(key))
        {
            let Ok(id) = sessions.find_key(&key) else { continue };
            let statement = LoginStatement::for_follower(&address.tls_key, session.challenge);
            let signature = sessions.get_key(id).sign(&sessions.cluster_id, &statement);
            sessions.outputs.push_message([node], ClientMessage::Login { key, signature });
        }
        sessions.outputs.push_message([node], ClientMessage::Lookup { call, lookup });
    }

    /// Starts or stops the delivery of a market feed, at the follower that is usable or the voters.
    pub fn set_market_delivery(
        &mut self,
        now: Timestamp,
        sessions: &mut Sessions,
        shard: ShardId,
        is_enabled: bool,
    ) {
        self.subscription_times.insert(shard, now);
        let previous = self.market_sources.remove(&shard);
        let next = is_enabled.then(|| self.select_follower(now, sessions.get_group(shard)));
        self.market_sources.extend(next.map(|source| (shard, source)));
        for (source, is_enabled) in [(next, true), (previous.filter(|_| previous != next), false)] {
            let message = ClientMessage::SubscribeMarket { shard, is_enabled };
            match source {
                Some(Some(node)) if self.has_session(node) == Some(true) => {
                    sessions.outputs.push_message([node], message);
                }
                Some(None) => sessions.send_message(shard, OperatorSet::ALL, &message),
                _ => {}
            }
        }
    }
}

impl ClientCore {
    /// Closes the sessions of all followers. The driver replaces their connections.
    pub(super) fn replace_followers(&mut self, addresses: &[FollowerAddress]) {
        for index in 0..self.context.followers.followers.len() {
            self.close_follower_session(convert_follower_index(index));
            self.context.sessions.outputs.remove_reconnects(convert_follower_index(index));
        }
        let Followers { followers, .. } = Followers::new(addresses, 0);
        self.context.followers.followers = followers;
    }

    pub(super) fn close_follower_session(&mut self, node: NodeIndex) {
        self.context.followers.followers[convert_follower_index(node)].session = None;
        self.context.sessions.outputs.remove_messages(node);
        self.update_market_sources();
    }

    fn reconnect_follower(&mut self, node: NodeIndex) {
        self.close_follower_session(node);
        self.context.sessions.outputs.push_reconnect(node);
    }

    fn update_market_sources(&mut self) {
        let context = &mut self.context;
        let sources = context.followers.market_sources.iter();
        let changed = sources.filter(|&(&shard, &source)| {
            context.followers.select_follower(context.now, context.sessions.get_group(shard))
                != source
        });
        for shard in Vec::from_iter(changed.map(|(&shard, _)| shard)) {
            context.followers.set_market_delivery(context.now, &mut context.sessions, shard, true);
            self.feeds.synchronize_feed(context, &mut self.lookups, FeedId::Market(shard));
        }
    }

    /// Stops selecting a follower that has not pushed a market update of the lookup's reply in
    /// `leaf_buffer`, although the update followed the subscription.
    pub(super) fn detect_withheld_updates(&mut self) {
        let Context { now, followers, sessions, .. } = &mut self.context;
        for leaf in &self.leaf_buffer {
            if let VerifiedLeaf::Market(update, certificate) = leaf
                && let Some(&Some(node)) = followers.market_sources.get(&update.shard)
                && self.feeds.get_next_index(FeedId::Market(update.shard))
                    == Some(update.feed_index)
                && let Some(shard_time) = sessions.estimate_time(*now, update.shard)
                && let age = shard_time - certificate.header().time
                && age > MAX_MARKET_UPDATE_AGE
                && age + PONG_LIFETIME < *now - followers.subscription_times[&update.shard]
                && let Some(follower) = followers.followers.get_mut(convert_follower_index(node))
            {
                follower.record_withheld_update(*now);
            }
        }
    }

    /// A ping's call is the time of its sending.
    pub(super) fn ping_followers(&mut self) {
        let now = self.context.now;
        if now < self.context.followers.get_deadline() {
            return;
        }
        self.context.followers.next_ping_at = now + PING_INTERVAL;
        for index in 0..self.context.followers.followers.len() {
            let Some(session) = &self.context.followers.followers[index].session else { continue };
            let node = convert_follower_index(index);
            if now >= session.usable_until + SILENCE_TIMEOUT {
                self.reconnect_follower(node);
            } else {
                let ping = ClientMessage::Ping { call: now.0 };
                self.context.sessions.outputs.push_message([node], ping);
            }
        }
        self.update_market_sources();
    }

    pub(super) fn on_follower_message(&mut self, node: NodeIndex, message: NodeMessage) {
        let now = self.context.now;
        let session = &mut self.context.followers.followers[convert_follower_index(node)].session;
        match (message, session) {
            (
                NodeMessage::Welcome {
                    protocol_version,
                    cluster_id,
                    challenge,
                    committee_changes,
                    ..
                },
                None,
            ) => {
                if self.check_welcome(protocol_version, cluster_id, committee_changes).is_err() {
                    return self.reconnect_follower(node);
                }
                let session =
                    Session { challenge, logged_in_keys: HashSet::default(), usable_until: now };
                self.context.followers.followers[convert_follower_index(node)].session =
                    Some(session);
                self.context.followers.next_ping_at = now;
                self.context.sessions.send_hello(node);
            }
            (_, None) => {}
            (NodeMessage::Pong { call, .. }, Some(session)) => {
                session.usable_until = Timestamp(call).min(now) + PONG_LIFETIME;
                self.update_market_sources();
            }
            (NodeMessage::CommitteeChanged(changes), _) => {
                _ = self.apply_committee_changes(&changes)
            }
            (NodeMessage::Batch(batch), _) => {
                self.verify_follower_batches(node, vec![batch]);
                self.dispatch_leaves(LeafSource::History);
            }
            (NodeMessage::LookupReply { call, batches }, _) if self.lookups.is_pending(call) => {
                let (batch_count, delivered_count) = (batches.len(), self.feeds.delivered_count());
                let source = self.lookups.get_leaf_source(call);
                let leaves = batches.iter().flat_map(|batch| &batch.leaves);
                let is_full = batch_count >= MAX_LOOKUP_REPLY_BATCHES
                    || leaves.map(|leaf| leaf.bytes.len()).sum::<usize>()
                        >= MAX_LOOKUP_REPLY_LEAF_BYTES;
                self.verify_follower_batches(node, batches);
                self.detect_withheld_updates();
                self.dispatch_leaves(source);
                let has_progressed = self.feeds.delivered_count() > delivered_count;
                if let Some(result @ (LookupTarget::Feed(_) | LookupTarget::Gaps(_), _)) =
                    self.lookups.end_follower_attempt(call, node, true)
                    && has_progressed
                {
                    self.continue_lookup(result, Some(batch_count));
                    // Otherwise a follower could set the feed's pace with one batch per reply.
                    if !is_full {
                        self.lookups.skip_follower(result.0);
                    }
                }
            }
            (NodeMessage::CallRefused { call, cause }, _) => {
                _ = self.lookups.end_follower_attempt(call, node, cause == RefusalCause::Pruned)
            }
            _ => {}
        }
    }

    /// Appends the valid leaves to `leaf_buffer`.
    /// Stops at a header of an unknown committee, or of a retired one, for which two voters must vouch.
    fn verify_follower_batches(&mut self, node: NodeIndex, batches: Vec<ProvenLeaves>) {
        let (context, mut byte_count) = (&mut self.context, 0);
        let committees = &context.verifier.committees;
        let epochs = committees.find_oldest_trusted_epoch(committees.epoch())..=committees.epoch();
        let batches = Vec::from_iter(
            batches.into_iter().take(MAX_LOOKUP_REPLY_BATCHES).take_while(|batch| {
                let has_space = byte_count < MAX_LOOKUP_REPLY_LEAF_BYTES;
                byte_count += batch.leaves.iter().map(|leaf| leaf.bytes.len()).sum::<usize>();
                has_space && epochs.contains(&batch.header.header.epoch)
            }),
        );
        context.verifier.verify_together(batches.iter().map(|batch| &batch.header));
        let result = batches.into_iter().try_for_each(|ProvenLeaves { header, leaves }| {
            let certificate =
                context.verifier.certify_header(header, &mut context.statistics).ok()?;
            let (encoded, root) = (codec::encode(&leaves), &certificate.header().outcomes_root);
            let leaves = LeafFormat::Paths.verify_leaves(&encoded, root, |_| true)?;
            context.statistics.verified_leaf_count += leaves.len() as u64;
            context.statistics.follower_leaf_count += leaves.len() as u64;
            let convert_leaf = |(leaf, proof)| VerifiedLeaf::new(leaf, proof, certificate.clone());
            self.leaf_buffer.extend(leaves.into_iter().map(convert_leaf));
            Some(())
        });
        if result.is_none() {
            self.context.statistics.node_fault_count += 1;
            let follower = &mut self.context.followers.followers[convert_follower_index(node)];
            follower.suspended_until = self.context.now + SUSPENSION_DURATION;
            self.reconnect_follower(node);
        }
    }
}
