//! The connections of a frontend, with their logins and subscriptions.

use crate::ConnectionId;
use foldhash::{HashMap, HashSet};
use qcx_protocol::message::DeliveryMode;
use qcx_protocol::rate_limit::TokenBucket;
use qcx_protocol::{Digest, GroupId, PublicKey, ShardId};
use qcx_sequencer::PartitionedMap;
use smallvec::SmallVec;
use std::collections::BTreeSet;

use std::hash::Hash;

/// Deliveries that keep their leaves after a login or subscription, which the nodes that the client
/// has chosen for its leaves may not have processed yet.
const INITIAL_LEAF_DELIVERY_COUNT: u8 = 8;
/// The logins of a closed connection that are prefetched together.
const REMOVAL_BATCH_SIZE: usize = 32;

pub struct Session {
    pub challenge: Digest,
    /// The client's latest protocol. Until its `Hello`, this is the version in the `Welcome`.
    pub protocol_version: u32,
    pub call_bucket: TokenBucket,
    pub valid_signature_count: u64,
    pub invalid_signature_count: u32,
    /// Whether a key of a registered account has submitted a request on this connection.
    pub has_account: bool,
    /// The groups to which the connection has sent a read or lookup.
    pub read_groups: BTreeSet<GroupId>,
    pub delivery_mode: DeliveryMode,
    remaining_leaf_delivery_count: u8,
    keys: Vec<PublicKey>,
    subscribed_shards: HashSet<ShardId>,
}

/// Each list is sorted.
type ConnectionIndex<K> = PartitionedMap<K, SmallVec<[ConnectionId; 1]>>;

/// Returns whether `added` was absent.
fn add_to_index<K: Eq + Hash>(index: &mut ConnectionIndex<K>, key: K, added: ConnectionId) -> bool {
    let connections = index.get_or_insert_with(key, SmallVec::new);
    connections
        .binary_search(&added)
        .map_err(|position| connections.insert(position, added))
        .is_err()
}

fn remove_from_index<K: Eq + Hash>(index: &mut ConnectionIndex<K>, key: K, removed: ConnectionId) {
    if let Some(connections) = index.get_mut(&key) {
        connections.retain(|connection| *connection != removed);
        if connections.is_empty() {
            index.remove(&key);
        }
    }
}

#[derive(Default)]
pub struct Sessions {
    sessions: HashMap<ConnectionId, Session>,
    connections_by_key: ConnectionIndex<PublicKey>,
    subscribers_by_shard: ConnectionIndex<ShardId>,
    login_count: usize,
    /// Closed connections, each with a group that may still hold its reads.
    pub closed_readers: Vec<(ConnectionId, GroupId)>,
}

impl Sessions {
    pub fn list_connections(&self) -> Vec<ConnectionId> {
        let mut connections: Vec<_> = self.sessions.keys().copied().collect();
        connections.sort_unstable();
        connections
    }

    pub fn open(&mut self, connection: ConnectionId, challenge: Digest, protocol_version: u32) {
        let session = Session {
            challenge,
            protocol_version,
            call_bucket: TokenBucket::default(),
            valid_signature_count: 0,
            invalid_signature_count: 0,
            has_account: false,
            read_groups: BTreeSet::new(),
            delivery_mode: DeliveryMode::default(),
            remaining_leaf_delivery_count: 0,
            keys: Vec::new(),
            subscribed_shards: HashSet::default(),
        };
        self.sessions.insert(connection, session);
    }

    /// Returns whether the connection was open.
    pub fn close(&mut self, connection: ConnectionId) -> bool {
        let Some(session) = self.sessions.remove(&connection) else { return false };
        self.login_count -= session.keys.len();
        self.closed_readers.extend(session.read_groups.iter().map(|&group| (connection, group)));
        for keys in session.keys.chunks(REMOVAL_BATCH_SIZE) {
            self.prefetch_keys(keys.iter().copied());
            keys.iter()
                .for_each(|&key| remove_from_index(&mut self.connections_by_key, key, connection));
        }
        for shard in session.subscribed_shards {
            remove_from_index(&mut self.subscribers_by_shard, shard, connection);
        }
        true
    }

    pub fn get(&self, connection: ConnectionId) -> Option<&Session> {
        self.sessions.get(&connection)
    }

    pub fn get_mut(&mut self, connection: ConnectionId) -> Option<&mut Session> {
        self.sessions.get_mut(&connection)
    }

    pub fn add_login(&mut self, connection: ConnectionId, key: PublicKey) {
        if let Some(session) = self.sessions.get_mut(&connection)
            && add_to_index(&mut self.connections_by_key, key, connection)
        {
            session.keys.push(key);
            session.remaining_leaf_delivery_count = INITIAL_LEAF_DELIVERY_COUNT;
            self.login_count += 1;
        }
    }

    pub fn is_logged_in(&self, connection: ConnectionId, key: &PublicKey) -> bool {
        self.find_connections(key).binary_search(&connection).is_ok()
    }

    pub fn set_subscription(&mut self, connection: ConnectionId, shard: ShardId, is_enabled: bool) {
        let Some(session) = self.get_mut(connection) else { return };
        if is_enabled && session.subscribed_shards.insert(shard) {
            session.remaining_leaf_delivery_count = INITIAL_LEAF_DELIVERY_COUNT;
            add_to_index(&mut self.subscribers_by_shard, shard, connection);
        } else if !is_enabled && session.subscribed_shards.remove(&shard) {
            remove_from_index(&mut self.subscribers_by_shard, shard, connection);
        }
    }

    /// Counts a delivery to the open `connection`, and returns its mode.
    pub fn start_delivery(&mut self, connection: ConnectionId) -> DeliveryMode {
        let session = self.get_mut(connection).expect("the indexes list only open connections");
        let needs_leaves = session.remaining_leaf_delivery_count > 0;
        session.remaining_leaf_delivery_count -= u8::from(needs_leaves);
        match session.delivery_mode {
            DeliveryMode::Signatures if needs_leaves => DeliveryMode::Compact,
            mode => mode,
        }
    }

    pub fn prefetch_keys(&self, keys: impl Iterator<Item = PublicKey>) {
        self.connections_by_key.prefetch_keys(keys);
    }

    pub fn find_connections(&self, key: &PublicKey) -> &[ConnectionId] {
        self.connections_by_key.get(key).map_or(&[], |connections| connections)
    }

    /// Yields the connections of each recipient's key, with the recipient's leaf index.
    pub fn iter_connections<'a>(
        &'a self,
        recipients: &'a [(PublicKey, u32)],
    ) -> impl Iterator<Item = (&'a [ConnectionId], u32)> {
        let values = self.connections_by_key.iter_values(recipients, |(key, _)| key);
        values.filter_map(|(&(_, leaf_index), connections)| Some((&connections?[..], leaf_index)))
    }

    pub fn find_subscribers(&self, shard: ShardId) -> &[ConnectionId] {
        self.subscribers_by_shard.get(&shard).map_or(&[], |connections| connections)
    }

    /// Returns the connection to close when logins exceed their limit: the one with the most keys,
    /// preferring those without an account, because anyone can generate keys.
    pub fn find_eviction_candidate(&self) -> Option<ConnectionId> {
        (self.sessions.iter().filter(|(_, session)| !session.keys.is_empty()))
            .max_by_key(|&(id, session)| (!session.has_account, session.keys.len(), id))
            .map(|(&connection, _)| connection)
    }

    pub fn connection_count(&self) -> usize {
        self.sessions.len()
    }

    pub fn login_count(&self) -> usize {
        self.login_count
    }
}
