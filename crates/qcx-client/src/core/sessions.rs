//! Routing from shards to nodes, and each connection's logins and clock samples.

mod background_logins;

pub(super) use background_logins::list_lookup_keys;

use super::group_table::GroupTable;
use super::outputs::OutputQueue;
use super::paced_logins::{PacedLogins, needs_pacing};
use super::types::{InputError, KeyId, NodeIndex, OperatorSet};
use background_logins::BackgroundLogins;
use foldhash::{HashMap, HashSet};
use qcx_protocol::coverage::RarePath;
use qcx_protocol::message::{
    CallId, ClientMessage, LoginStatement, NodeVersions, PROTOCOL_VERSION, RefusalCause,
    SharedLoginStatement,
};
use qcx_protocol::shard_move::SourceReport;
use qcx_protocol::topology::{ServedTopology, Topology};
use qcx_protocol::*;
use smallvec::SmallVec;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// Limits the pings that one Byzantine node can cause.
const MIN_RESAMPLE_INTERVAL: Duration = Duration::from_millis(50);
const MAX_SILENT_PING_COUNT: u32 = 3;
/// A clock sample is too low by up to its round-trip time, so a slower one never lowers the offset.
const MAX_SAMPLE_ROUND_TRIP: Duration = Duration::from_secs(1);
/// While submissions are pending, a connection is replaced after this silence plus a round trip.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// The most silence that one tick adds. In a longer interval, the client itself was not reading.
const MAX_TICK_SILENCE: Duration = Duration::from_millis(40);
const LOGIN_ALLOWANCE: Duration = Duration::from_millis(1);
/// A node does not acknowledge logins, so the pongs between them show that it is working. A client
/// that reconnected instead would add all its logins to the node's backlog again.
const LOGINS_PER_PING: u64 = 64;
/// `allocate_call` never returns it, so these pongs are no clock samples.
const LOGIN_PING_CALL: CallId = 0;
/// After this time, a new client accepts two clock samples that differ by at most the tolerance.
const THIRD_SAMPLE_TIMEOUT: Duration = Duration::from_millis(500);
const TWO_SAMPLE_TOLERANCE: Duration = Duration::from_millis(500);
/// A group's third session causes a retry of every request. The first two get their requests
/// only after this time without it, or the group would order the backlog of an outage twice.
pub(super) const THIRD_SESSION_TIMEOUT: Duration = Duration::from_millis(400);
const ROUTE_TIMEOUT: Duration = Duration::from_millis(500);
/// How far two clocks can drift apart between two pings.
const MAX_CLOCK_DRIFT: Duration = Duration::from_millis(1);

/// The state of a connection that has received its `Welcome`.
struct Session {
    /// From this time on, requests do not wait for a third session.
    usable_at: Timestamp,
    challenge: Digest,
    logged_in_keys: HashSet<KeyId>,
    /// The unanswered ping, and when it was sent.
    ping: Option<(CallId, Timestamp)>,
    /// Pings since the last message from the node.
    silent_ping_count: u32,
    /// Time spent waiting for a pong since the last message from the node.
    silence: Duration,
    /// How much longer the node may be verifying logins, which it does not acknowledge.
    login_allowance: Duration,
    background_logins: BackgroundLogins,
}

impl Session {
    /// Returns whether the caller must send a login of `key`.
    fn add_login(&mut self, key: KeyId) -> bool {
        let is_new = self.logged_in_keys.insert(key);
        self.login_allowance += LOGIN_ALLOWANCE * u32::from(is_new);
        is_new
    }
}

/// What a node has stated on its current connection. It counts towards a quorum only while that lasts,
/// so that the statements of operators that were faulty at different times never add up.
#[derive(Default)]
pub(super) struct NodeClaims {
    /// The latest one, if its version is above the client's.
    pub topology: Option<ServedTopology>,
    pub readiness_reports: Vec<SourceReport>,
    /// The groups that it has announced and that the topology does not list for it yet.
    pub unlisted_starts: BTreeSet<GroupId>,
}

struct Node {
    operator: OperatorId,
    groups: Vec<GroupId>,
    session: Option<Session>,
    /// The number of open sessions in the node's group that has the fewest.
    min_session_count: usize,
    /// Set between a `Welcome` and its deferred session.
    paced_logins: Option<PacedLogins>,
    /// From the current connection.
    versions: Option<NodeVersions>,
    /// Whether the node has failed to decode a `Hello`, and has answered none since.
    is_outdated: bool,
    claims: NodeClaims,
    has_reported_fault: bool,
    /// Since its last valid `Welcome`.
    has_sent_invalid_proof: bool,
    /// Whether its latest connection or connection attempt has ended.
    has_disconnected: bool,
    /// The node's clock minus the local clock, in nanoseconds. It outlives the session.
    clock_offset: Option<i128>,
    /// An upper bound on that offset, from the pongs of the latest session.
    max_clock_offset: Option<i128>,
    first_welcome_at: Option<Timestamp>,
    round_trip: Duration,
    sent_login_count: u64,
}

#[derive(Clone, Default)]
struct Group {
    /// Indexed by operator.
    nodes: [Option<NodeIndex>; OPERATOR_COUNT],
    /// The operators that have a session.
    connected: OperatorSet,
    /// The median of the nodes' offsets, if three are known.
    clock_offset: Option<i128>,
    /// Keys log in only at the groups that they use.
    keys: HashSet<KeyId>,
    /// A member of `keys`, which saves consecutive events the search.
    latest_key: Option<KeyId>,
    /// Whether a call has named one of the group's shards.
    is_used: bool,
    verified_height: Height,
    /// Of an added group: the operators that have announced its start.
    announcers: OperatorSet,
    /// Of an added group: when each operator last announced that its shards are about to move.
    notice_times: [Option<Timestamp>; OPERATOR_COUNT],
    /// After two announcements, signing waits for a third until this time. Nodes without the
    /// shards' states refuse requests, and a receipt needs three that have it.
    usable_at: Timestamp,
}

pub(super) struct Sessions {
    pub cluster_id: Digest,
    pub outputs: OutputQueue,
    /// Each shard's current group.
    shard_groups: Vec<GroupId>,
    /// Each shard's added groups above the current one, in ascending order.
    later_groups: Vec<Vec<GroupId>>,
    /// Each shard's group of the genesis and all its added groups, in ascending order.
    group_chains: Vec<Vec<GroupId>>,
    groups: GroupTable<Group>,
    nodes: Vec<Node>,
    keys: Vec<Arc<SecretKey>>,
    key_ids: HashMap<PublicKey, KeyId>,
    new_logins: BTreeMap<GroupId, Vec<KeyId>>,
    /// False only if no session has a key in its `background_logins`.
    has_background_logins: bool,
    next_call: CallId,
    next_resample_at: Timestamp,
    silence_checked_at: Timestamp,
}

fn create_login(key: &SecretKey, cluster_id: &Digest, statement: &LoginStatement) -> ClientMessage {
    ClientMessage::Login { key: key.public_key(), signature: key.sign(cluster_id, statement) }
}

impl Sessions {
    pub fn new(
        genesis: &Genesis,
        cluster_id: Digest,
        topology: &Topology,
    ) -> Result<Self, InputError> {
        let mut sessions = Self {
            cluster_id,
            outputs: OutputQueue::default(),
            shard_groups: genesis.shard_groups.clone(),
            later_groups: Vec::new(),
            group_chains: Vec::new(),
            groups: GroupTable::new(genesis.list_groups().len()),
            nodes: Vec::new(),
            keys: Vec::new(),
            key_ids: HashMap::default(),
            new_logins: BTreeMap::new(),
            has_background_logins: false,
            next_call: 0,
            next_resample_at: Timestamp::ZERO,
            silence_checked_at: Timestamp::ZERO,
        };
        sessions.set_routes(genesis, topology).map(|()| sessions)
    }

    /// Each known node keeps its index and operator in `topology`.
    pub fn set_routes(&mut self, genesis: &Genesis, topology: &Topology) -> Result<(), InputError> {
        let mut routes = HashMap::<GroupId, [Option<NodeIndex>; OPERATOR_COUNT]>::default();
        let definitions = topology.define_groups(genesis)?;
        let is_defined = |group| definitions.iter().any(|definition| definition.group == group);
        let mut hosted_groups = vec![Vec::new(); topology.nodes.len()];
        for (index, address) in topology.nodes.iter().enumerate() {
            for &group in &address.groups {
                if (self.groups.get(group).is_some() || is_defined(group))
                    && let slot @ None =
                        &mut routes.entry(group).or_default()[address.operator.index()]
                {
                    *slot = Some(index);
                    hosted_groups[index].push(group);
                }
            }
        }
        for &group in &self.shard_groups {
            let node_count = routes.get(&group).into_iter().flatten().flatten().count();
            if node_count < QUORUM {
                return Err(InputError::TooFewNodes { group, node_count });
            }
        }
        self.nodes.extend(topology.nodes[self.nodes.len()..].iter().map(|address| Node {
            operator: address.operator,
            groups: Vec::new(),
            session: None,
            min_session_count: 0,
            paced_logins: None,
            versions: None,
            is_outdated: false,
            claims: NodeClaims::default(),
            has_reported_fault: false,
            has_sent_invalid_proof: false,
            has_disconnected: false,
            clock_offset: None,
            max_clock_offset: None,
            first_welcome_at: None,
            round_trip: Duration::ZERO,
            sent_login_count: 0,
        }));
        self.nodes.iter_mut().zip(hosted_groups).for_each(|(node, groups)| node.groups = groups);
        self.group_chains = genesis.shard_groups.iter().map(|&group| vec![group]).collect();
        for definition in &definitions {
            let shards = definition.iter_shards();
            shards.for_each(|shard| self.group_chains[usize::from(shard.0)].push(definition.group));
        }
        self.later_groups = vec![Vec::new(); self.shard_groups.len()];
        for definition in definitions.iter().filter(|added| routes.contains_key(&added.group)) {
            let mut added = self.groups.get(definition.group).cloned().unwrap_or_default();
            let mut current_groups = HashSet::default();
            for shard in definition.iter_shards() {
                if self.get_group(shard) < definition.group {
                    self.later_groups[usize::from(shard.0)].push(definition.group);
                    current_groups.insert(self.get_group(shard));
                }
            }
            for group in current_groups {
                added.keys.extend(&self.groups[group].keys);
                added.is_used |= self.groups[group].is_used;
            }
            self.groups.insert_added(definition.group, added);
        }
        for (id, group) in self.groups.iter_mut() {
            group.nodes = routes.remove(&id).unwrap_or_default();
        }
        self.update_groups();
        Ok(())
    }

    pub fn add_key(&mut self, key: SecretKey) -> KeyId {
        *self.key_ids.entry(key.public_key()).or_insert_with(|| {
            self.keys.push(key.into());
            KeyId(self.keys.len() as u32 - 1)
        })
    }

    pub fn find_key(&self, key: &PublicKey) -> Result<KeyId, InputError> {
        self.key_ids.get(key).copied().ok_or(InputError::UnknownKey)
    }

    /// `key` must have passed `log_in`.
    pub fn get_key(&self, key: KeyId) -> &Arc<SecretKey> {
        &self.keys[key.0 as usize]
    }

    pub fn check_shard(&self, shard: ShardId) -> Result<GroupId, InputError> {
        self.shard_groups.get(usize::from(shard.0)).copied().ok_or(InputError::UnknownShard(shard))
    }

    pub fn mark_shard_used(&mut self, shard: ShardId) -> Result<GroupId, InputError> {
        let group = self.check_shard(shard)?;
        self.groups[group].is_used = true;
        for &later in &self.later_groups[usize::from(shard.0)] {
            self.groups[later].is_used = true;
        }
        Ok(group)
    }

    pub fn is_group_used(&self, group: GroupId) -> bool {
        self.groups[group].is_used
    }

    pub fn list_hosted_groups(&self, node: NodeIndex) -> &[GroupId] {
        &self.nodes[node].groups
    }

    /// `shard` must have passed `check_shard`, as for all methods that do not return `InputError`.
    pub fn get_group(&self, shard: ShardId) -> GroupId {
        self.shard_groups[usize::from(shard.0)]
    }

    /// Returns the shards that this announcement has routed to `group`.
    pub fn record_group_start(
        &mut self,
        now: Timestamp,
        node: NodeIndex,
        group: GroupId,
    ) -> Vec<ShardId> {
        if !self.has_received_welcome(node) {
            return Vec::new();
        } else if !self.hosts_group(node, group) {
            self.nodes[node].claims.unlisted_starts.insert(group);
            return Vec::new();
        }
        let state = &mut self.groups[group];
        state.announcers.insert(self.nodes[node].operator);
        let mut moved_shards = Vec::new();
        for (shard, later) in (0..).map(ShardId).zip(&mut self.later_groups) {
            if state.announcers.len() >= WEAK_QUORUM && later.contains(&group) {
                later.retain(|&other| other > group);
                self.shard_groups[usize::from(shard.0)] = group;
                state.usable_at = now + THIRD_SESSION_TIMEOUT;
                moved_shards.push(shard);
            }
        }
        if state.announcers.len() >= QUORUM {
            state.usable_at = Timestamp::ZERO;
        }
        moved_shards
    }

    /// Returns `None` without a connection that has received its `Welcome`.
    pub fn get_claims_mut(&mut self, node: NodeIndex) -> Option<&mut NodeClaims> {
        self.has_received_welcome(node).then(|| &mut self.nodes[node].claims)
    }

    pub fn iter_claims(&self) -> impl Iterator<Item = (NodeIndex, &NodeClaims)> {
        self.nodes.iter().map(|node| &node.claims).enumerate()
    }

    pub fn discard_topology_offers(&mut self, max_version: u64) {
        for node in &mut self.nodes {
            node.claims.topology.take_if(|served| served.version <= max_version);
        }
    }

    fn discard_claims(&mut self, node: NodeIndex) {
        let Node { operator, groups, claims, .. } = &mut self.nodes[node];
        *claims = NodeClaims::default();
        for &group in groups.iter() {
            self.groups[group].announcers.remove(*operator);
            self.groups[group].notice_times[operator.index()] = None;
        }
    }

    pub fn record_move_notice(&mut self, now: Timestamp, node: NodeIndex, group: GroupId) {
        if self.hosts_group(node, group) && self.has_received_welcome(node) {
            self.groups[group].notice_times[self.nodes[node].operator.index()] = Some(now);
        }
    }

    /// Returns the group to which `shard` is about to move, according to two of its nodes.
    pub fn find_announced_group(&self, now: Timestamp, shard: ShardId) -> Option<GroupId> {
        self.later_groups[usize::from(shard.0)].first().copied().filter(|&group| {
            let times = self.groups[group].notice_times.iter().flatten();
            times.filter(|&&time| now < time + shard_move::MOVE_NOTICE_DURATION).count()
                >= WEAK_QUORUM
        })
    }

    pub fn get_group_nodes(&self, group: GroupId) -> [Option<NodeIndex>; OPERATOR_COUNT] {
        self.groups.get(group).map_or([None; _], |group| group.nodes)
    }

    /// Returns the lowest shard that moves to `group` next.
    pub fn find_first_arriving_shard(&self, group: GroupId) -> Option<ShardId> {
        self.iter_shards().find(|shard| self.later_groups[usize::from(shard.0)].contains(&group))
    }

    /// Whether `node` answers for `shard` from a later group than the client's.
    pub fn has_announced_move(&self, node: NodeIndex, shard: ShardId) -> bool {
        self.later_groups[usize::from(shard.0)].iter().any(|&later| {
            self.hosts_group(node, later)
                && self.groups[later].announcers.contains(self.nodes[node].operator)
        })
    }

    /// Whether a node of `shard` has announced a group that the topology does not list for it.
    pub fn has_unlisted_start(&self, shard: ShardId) -> bool {
        self.iter_nodes(shard).any(|node| !node.claims.unlisted_starts.is_empty())
    }

    pub fn observe_height(&mut self, group: GroupId, height: Height) {
        if let Some(group) = self.groups.get_mut(group) {
            group.verified_height = height.max(group.verified_height);
        }
    }

    pub fn get_verified_height(&self, shard: ShardId) -> Height {
        self.groups[self.get_group(shard)].verified_height
    }

    pub fn get_nodes(&self, shard: ShardId) -> [Option<NodeIndex>; OPERATOR_COUNT] {
        self.groups[self.get_group(shard)].nodes
    }

    fn iter_nodes(&self, shard: ShardId) -> impl Iterator<Item = &Node> {
        self.get_nodes(shard).into_iter().flatten().map(|index| &self.nodes[index])
    }

    pub fn iter_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.shard_groups.len() as u16).map(ShardId)
    }

    pub fn get_operator(&self, node: NodeIndex) -> OperatorId {
        self.nodes[node].operator
    }

    pub fn has_received_welcome(&self, node: NodeIndex) -> bool {
        self.nodes
            .get(node)
            .is_some_and(|node| node.session.is_some() || node.paced_logins.is_some())
    }

    pub fn get_first_shard_of_group(&self, shard: ShardId) -> ShardId {
        let mut lower_shards = (0..shard.0).map(ShardId);
        lower_shards.find(|&other| self.get_group(other) == self.get_group(shard)).unwrap_or(shard)
    }

    pub fn hosts_group(&self, node: NodeIndex, group: GroupId) -> bool {
        self.groups.get(group).is_some_and(|group| group.nodes.contains(&Some(node)))
    }

    pub fn hosts_shard(&self, node: NodeIndex, shard: ShardId) -> bool {
        self.hosts_group(node, self.get_group(shard))
    }

    pub fn list_connected(&self, shard: ShardId) -> OperatorSet {
        self.groups[self.get_group(shard)].connected
    }

    /// Whether fewer than two of the shard's nodes have a session or a first attempt to connect.
    pub fn is_unreachable(&self, shard: ShardId) -> bool {
        let is_candidate = |node: &&Node| node.session.is_some() || !node.has_disconnected;
        self.iter_nodes(shard).filter(is_candidate).count() < WEAK_QUORUM
    }

    pub fn allocate_call(&mut self) -> CallId {
        self.next_call += 1;
        self.next_call
    }

    /// Logs `key` in on the current and all later connections to the shard's nodes.
    pub fn log_in(&mut self, key: KeyId, shard: ShardId) -> Result<(), InputError> {
        let current_group = self.mark_shard_used(shard)?;
        if key.0 as usize >= self.keys.len() {
            return Err(InputError::UnknownKey);
        }
        self.log_in_at_group(key, current_group);
        for index in 0..self.later_groups[usize::from(shard.0)].len() {
            self.log_in_at_group(key, self.later_groups[usize::from(shard.0)][index]);
        }
        Ok(())
    }

    /// Returns the keys that each group has gained since the previous call.
    pub fn take_new_logins(&mut self) -> BTreeMap<GroupId, Vec<KeyId>> {
        std::mem::take(&mut self.new_logins)
    }

    fn log_in_at_group(&mut self, key: KeyId, id: GroupId) {
        let group = &mut self.groups[id];
        if group.latest_key.replace(key) != Some(key) && group.keys.insert(key) {
            self.send_group_logins(key, id);
        } else {
            self.advance_login(key, id);
        }
    }

    fn send_group_logins(&mut self, key: KeyId, group: GroupId) {
        self.new_logins.entry(group).or_default().push(key);
        let nodes = self.groups[group].nodes;
        self.send_shared_login(nodes, key);
        nodes.into_iter().flatten().for_each(|node| self.send_login(node, key));
    }

    /// Logs `key` in with one signature at those of `nodes` that have reported their versions.
    /// Nodes of earlier releases report none.
    fn send_shared_login(&mut self, nodes: [Option<NodeIndex>; OPERATOR_COUNT], key: KeyId) {
        let mut challenges = [Digest::ZERO; OPERATOR_COUNT];
        let recipients = nodes.into_iter().flatten().filter(|&node| {
            let Node { operator, session: Some(session), versions: Some(_), .. } =
                &mut self.nodes[node]
            else {
                return false;
            };
            challenges[operator.index()] = session.challenge;
            session.add_login(key)
        });
        let recipients = SmallVec::<[_; OPERATOR_COUNT]>::from_iter(recipients);
        if !recipients.is_empty() {
            let (key, statement) =
                (self.get_key(key), Box::new(SharedLoginStatement { challenges }));
            let signature = key.sign(&self.cluster_id, &*statement);
            let login = ClientMessage::SharedLogin { key: key.public_key(), statement, signature };
            self.push_login(&recipients, login);
        }
    }

    fn send_login(&mut self, node: NodeIndex, key: KeyId) {
        let Node { operator, session: Some(session), .. } = &mut self.nodes[node] else { return };
        if session.add_login(key) {
            let statement = LoginStatement { operator: *operator, challenge: session.challenge };
            let login = create_login(&self.keys[key.0 as usize], &self.cluster_id, &statement);
            self.push_login(&[node], login);
        }
    }

    /// Logs in the keys of the groups that an open session's node has gained.
    pub fn send_missing_logins(&mut self, node: NodeIndex) {
        let keys = self.list_keys(node);
        match &mut self.nodes[node].session {
            Some(Session { background_logins: logins, .. }) if !logins.keys.is_empty() => {
                logins.keys = keys;
            }
            _ => keys.into_iter().for_each(|key| self.send_login(node, key)),
        }
    }

    fn push_login(&mut self, nodes: &[NodeIndex], login: ClientMessage) {
        self.outputs.push_message(nodes.iter().copied(), login);
        for &node in nodes {
            self.nodes[node].sent_login_count += 1;
            if self.nodes[node].sent_login_count.is_multiple_of(LOGINS_PER_PING) {
                self.outputs.push_message([node], ClientMessage::Ping { call: LOGIN_PING_CALL });
                if let Some(session) = &mut self.nodes[node].session {
                    session.background_logins.unanswered_ping_count += 1;
                }
            }
        }
    }

    fn list_keys(&self, node: NodeIndex) -> Vec<KeyId> {
        let groups = self.nodes[node].groups.iter().map(|group| &self.groups[*group]);
        let mut keys: Vec<KeyId> = groups.flat_map(|group| group.keys.iter().copied()).collect();
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    /// Must follow each change of a route, a session or a clock offset.
    fn update_groups(&mut self) {
        for (_, group) in self.groups.iter_mut() {
            let nodes = group.nodes.into_iter().flatten().map(|index| &self.nodes[index]);
            let connected = nodes.clone().filter(|node| node.session.is_some());
            group.connected = connected.clone().map(|node| node.operator).collect();
            // A disconnected node's sample is never corrected, so it counts only when it is needed.
            let offset_of_all = find_median(nodes.filter_map(|node| node.clock_offset));
            group.clock_offset =
                find_median(connected.filter_map(|node| node.clock_offset)).or(offset_of_all);
            RarePath::StaleClockSampleIgnored.record_if(group.clock_offset != offset_of_all);
        }
        for node in &mut self.nodes {
            let counts = node.groups.iter().map(|&group| self.groups[group].connected.len());
            node.min_session_count = counts.min().unwrap_or(OPERATOR_COUNT);
            if let Node { session: Some(session), min_session_count: QUORUM.., .. } = node {
                session.usable_at = Timestamp::ZERO;
            }
        }
    }

    pub fn has_session(&self, node: NodeIndex) -> bool {
        self.nodes[node].session.is_some()
    }

    pub fn get_min_session_count(&self, node: NodeIndex) -> usize {
        self.nodes[node].min_session_count
    }

    /// Whether requests wait for `node`. None waits for a group whose shards have not arrived.
    fn is_session_urgent(&self, node: NodeIndex) -> bool {
        self.nodes[node].groups.iter().any(|group| {
            self.groups[*group].connected.len() < QUORUM && self.shard_groups.contains(group)
        })
    }

    pub fn send_hello(&mut self, node: NodeIndex) {
        self.outputs
            .push_message([node], ClientMessage::Hello { protocol_version: PROTOCOL_VERSION });
    }

    pub fn set_versions(&mut self, node: NodeIndex, versions: NodeVersions) {
        self.nodes[node].versions = Some(versions);
        self.nodes[node].is_outdated = false;
    }

    pub fn mark_outdated(&mut self, node: NodeIndex) {
        self.nodes[node].is_outdated = true;
    }

    pub fn is_outdated(&self, node: NodeIndex) -> bool {
        self.nodes[node].is_outdated
    }

    /// One node does not suffice, because it may be Byzantine.
    pub fn has_outdated_nodes(&self, shard: ShardId) -> bool {
        self.iter_nodes(shard).filter(|node| node.is_outdated).count() >= WEAK_QUORUM
    }

    pub fn get_versions(&self, node: NodeIndex) -> Option<NodeVersions> {
        self.nodes[node].versions
    }

    /// Returns whether the session of this `Welcome` waits for `send_paced_logins`.
    pub fn defer_session(
        &mut self,
        now: Timestamp,
        node: NodeIndex,
        challenge: Digest,
        node_time: Timestamp,
    ) -> bool {
        if self.nodes[node].paced_logins.is_none() {
            let (keys, is_urgent) = (self.list_keys(node), self.is_session_urgent(node));
            self.nodes[node].paced_logins = needs_pacing(keys.len(), is_urgent)
                .then(|| PacedLogins::new(now, challenge, node_time, keys));
        }
        self.nodes[node].paced_logins.is_some()
    }

    /// Returns the arguments of `open_session` for a node whose session waits for no further login.
    pub fn send_paced_logins(&mut self, now: Timestamp) -> Option<(NodeIndex, Digest, Timestamp)> {
        self.send_background_logins(now);
        (0..self.nodes.len()).find_map(|node| {
            self.nodes[node].paced_logins.as_ref().filter(|logins| logins.next_step_at <= now)?;
            let is_urgent = self.is_session_urgent(node);
            let Node { operator, paced_logins, .. } = &mut self.nodes[node];
            let logins = paced_logins.as_mut()?;
            let statement = LoginStatement { operator: *operator, challenge: logins.challenge };
            let keys = logins.take_due_keys(now, is_urgent).to_vec();
            let session = (logins.is_complete() || (is_urgent && logins.is_too_slow_to_await()))
                .then(|| (node, logins.challenge, logins.estimate_node_time(now)));
            for key in keys {
                self.push_login(
                    &[node],
                    create_login(self.get_key(key), &self.cluster_id, &statement),
                );
            }
            session
        })
    }

    pub fn get_login_deadline(&self) -> Timestamp {
        let logins = self.nodes.iter().filter_map(|node| node.paced_logins.as_ref());
        let sessions = self.nodes.iter().filter_map(|node| node.session.as_ref());
        let background = sessions.filter_map(|session| session.background_logins.get_deadline());
        logins.map(|logins| logins.next_step_at).chain(background).min().unwrap_or(Timestamp::MAX)
    }

    pub fn open_session(
        &mut self,
        now: Timestamp,
        node: NodeIndex,
        challenge: Digest,
        node_time: Timestamp,
    ) {
        let entry = &mut self.nodes[node];
        let (sent_keys, unsent_keys) =
            entry.paced_logins.take().map(PacedLogins::split_keys).unwrap_or_default();
        let mut background_logins = BackgroundLogins::default();
        self.has_background_logins |= !unsent_keys.is_empty();
        background_logins.keys = unsent_keys;
        let login_allowance = LOGIN_ALLOWANCE * sent_keys.len() as u32;
        entry.session = Some(Session {
            usable_at: now + THIRD_SESSION_TIMEOUT,
            challenge,
            logged_in_keys: HashSet::from_iter(sent_keys),
            ping: None,
            silent_ping_count: 0,
            silence: Duration::ZERO,
            login_allowance,
            background_logins,
        });
        entry.first_welcome_at.get_or_insert(now);
        entry.has_reported_fault = false;
        entry.has_sent_invalid_proof = false;
        entry.has_disconnected = false;
        entry.max_clock_offset = None;
        entry.clock_offset = Some(i128::from(node_time.0) - i128::from(now.0));
        self.update_groups();
        self.send_ping(now, node);
        self.send_missing_logins(node);
    }

    pub fn on_disconnected(&mut self, node: NodeIndex) {
        self.nodes[node].has_disconnected = true;
        self.close_session(node);
    }

    fn close_session(&mut self, node: NodeIndex) {
        self.discard_claims(node);
        let Node { session, paced_logins, versions, .. } = &mut self.nodes[node];
        *versions = None;
        if session.take().is_some() || paced_logins.take().is_some() {
            self.outputs.remove_messages(node);
            self.update_groups();
        }
    }

    pub fn reconnect_node(&mut self, node: NodeIndex) {
        self.close_session(node);
        self.outputs.push_reconnect(node);
    }

    /// Notes a message from `node`, and returns whether the node has a session.
    pub fn record_activity(&mut self, node: NodeIndex) -> bool {
        let Some(session) = &mut self.nodes[node].session else { return false };
        (session.silent_ping_count, session.silence) = (0, Duration::ZERO);
        true
    }

    /// TCP's retransmission backoff grows with a partition, so a new connection recovers sooner.
    pub fn reconnect_silent_nodes(&mut self, now: Timestamp) {
        let elapsed = now - std::mem::replace(&mut self.silence_checked_at, now);
        for node in 0..self.nodes.len() {
            let Node { session: Some(session), round_trip, .. } = &mut self.nodes[node] else {
                continue;
            };
            session.login_allowance = session.login_allowance.saturating_sub(elapsed);
            if session.ping.is_some() && session.login_allowance.is_zero() {
                session.silence += elapsed.min(MAX_TICK_SILENCE);
            }
            if session.silence >= SILENCE_TIMEOUT + MAX_SAMPLE_ROUND_TRIP.min(*round_trip) {
                self.reconnect_node(node);
            }
        }
    }

    /// Returns whether this is the node's first fault since its last valid `Welcome`.
    pub fn mark_faulty(&mut self, node: NodeIndex) -> bool {
        !std::mem::replace(&mut self.nodes[node].has_reported_fault, true)
    }

    pub fn record_invalid_proof(&mut self, node: NodeIndex) {
        self.nodes[node].has_sent_invalid_proof = true;
    }

    pub fn has_sent_invalid_proof(&self, node: NodeIndex) -> bool {
        self.nodes[node].has_sent_invalid_proof
    }

    /// Sends `message` to those `operators` that have a session for `shard`.
    pub fn send_message(
        &mut self,
        shard: ShardId,
        operators: OperatorSet,
        message: &ClientMessage,
    ) {
        self.send_to_group(self.get_group(shard), operators, message);
    }

    pub fn send_to_group(
        &mut self,
        group: GroupId,
        operators: OperatorSet,
        message: &ClientMessage,
    ) {
        self.advance_message_logins(group, message);
        let recipients = self.get_group_nodes(group).into_iter().flatten().filter(|&index| {
            self.nodes[index].session.is_some() && operators.contains(self.nodes[index].operator)
        });
        self.outputs.push_message(recipients, message.clone());
    }

    pub fn send_to_all_nodes(&mut self, message: ClientMessage) {
        let recipients = (0..self.nodes.len()).filter(|&node| self.nodes[node].session.is_some());
        self.outputs.push_message(recipients, message);
    }

    pub fn ping_nodes(&mut self, now: Timestamp) {
        (0..self.nodes.len()).for_each(|node| self.send_ping(now, node));
    }

    /// Pings the nodes that have no ping outstanding.
    pub fn resample_clocks(&mut self, now: Timestamp) {
        if now < self.next_resample_at {
            return;
        }
        self.next_resample_at = now + MIN_RESAMPLE_INTERVAL;
        for node in 0..self.nodes.len() {
            if self.nodes[node].session.as_ref().is_some_and(|session| session.ping.is_none()) {
                self.send_ping(now, node);
            }
        }
    }

    pub fn on_refusal(&mut self, now: Timestamp, cause: RefusalCause) {
        if matches!(cause, RefusalCause::Expired | RefusalCause::TooFarAhead) {
            self.resample_clocks(now);
        }
    }

    fn send_ping(&mut self, now: Timestamp, node: NodeIndex) {
        let call = self.allocate_call();
        let Node { session: Some(session), max_clock_offset, .. } = &mut self.nodes[node] else {
            return;
        };
        if session.silent_ping_count >= MAX_SILENT_PING_COUNT {
            return self.reconnect_node(node);
        }
        session.silent_ping_count += 1;
        // Reads need the first pong, even from a link that is slower than `ping_interval`.
        let (call, _) = *match max_clock_offset {
            Some(_) => session.ping.insert((call, now)),
            None => session.ping.get_or_insert((call, now)),
        };
        self.outputs.push_message([node], ClientMessage::Ping { call });
    }

    /// Returns whether this is the session's first pong.
    pub fn on_pong(
        &mut self,
        now: Timestamp,
        node: NodeIndex,
        call: CallId,
        time: Timestamp,
    ) -> bool {
        let node = &mut self.nodes[node];
        if call == LOGIN_PING_CALL
            && let Some(Session { background_logins: logins, .. }) = &mut node.session
        {
            logins.unanswered_ping_count = logins.unanswered_ping_count.saturating_sub(1);
        }
        let ping = (node.session.as_mut())
            .and_then(|session| session.ping.take_if(|(expected, _)| *expected == call));
        let Some((_, sent_at)) = ping else { return false };
        let [offset, max_offset] =
            [now, sent_at].map(|local| i128::from(time.0) - i128::from(local.0));
        let is_first = node.max_clock_offset.is_none();
        // A slow pong does not loosen an earlier bound that it is consistent with.
        let earlier = node.max_clock_offset.map(|bound| bound + MAX_CLOCK_DRIFT.as_nanos() as i128);
        node.max_clock_offset =
            earlier.filter(|bound| (offset..max_offset).contains(bound)).or(Some(max_offset));
        node.round_trip = now - sent_at;
        if node.round_trip <= MAX_SAMPLE_ROUND_TRIP || Some(offset) > node.clock_offset {
            node.clock_offset = Some(offset);
            self.update_groups();
        }
        is_first
    }

    /// Drops the clock samples and claims of the nodes of `seat`, which may be its former operator's.
    pub fn forget_retired_operator(&mut self, seat: OperatorId) {
        for index in 0..self.nodes.len() {
            let node = &mut self.nodes[index];
            if node.operator == seat {
                (node.clock_offset, node.max_clock_offset) = (None, None);
                self.discard_claims(index);
            }
        }
        self.update_groups();
    }

    /// The median of at least three replicas' clocks, which lies between two honest clocks. Of
    /// four it is the lower one, so that two honest replicas accept the expiry whatever a Byzantine
    /// replica says.
    pub fn estimate_time(&self, now: Timestamp, shard: ShardId) -> Option<Timestamp> {
        if self.is_route_uncertain(now, shard) {
            return None;
        }
        let offset = (self.groups[self.get_group(shard)].clock_offset)
            .or_else(|| self.find_agreed_offset(now, shard))?;
        Some(add_offset(now, offset))
    }

    /// Like `estimate_time`, but never too low by a link's delay. That would let two lagging
    /// replicas answer a read with state from before the call.
    pub fn estimate_read_time(&self, now: Timestamp, shard: ShardId) -> Option<Timestamp> {
        let time = self.estimate_time(now, shard)?;
        let nodes = || self.iter_nodes(shard).filter(|node| node.max_clock_offset.is_some());
        let connected = nodes().filter(|node| node.session.is_some());
        let offset = find_median(connected.filter_map(|node| node.max_clock_offset))
            .or_else(|| find_median(nodes().filter_map(|node| node.max_clock_offset)))
            .or_else(|| {
                select_agreed_offset(nodes().filter_map(|node| node.clock_offset))?;
                nodes().filter_map(|node| node.max_clock_offset).max()
            })?;
        Some(time.max(add_offset(now, offset)))
    }

    /// Like `estimate_time`, but `None` while no node would receive a request. Such a request's
    /// expiry would rest on stale clock samples, and a denial of its events would have to await it.
    pub fn estimate_signing_time(&self, now: Timestamp, shard: ShardId) -> Option<Timestamp> {
        let sessions = self.iter_nodes(shard).filter_map(|node| node.session.as_ref());
        let can_send = (1..)
            .zip(sessions)
            .any(|(session_count, session)| session_count == QUORUM || now >= session.usable_at);
        let can_send = can_send && now >= self.groups[self.get_group(shard)].usable_at;
        let time = self.estimate_time(now, shard)?;
        RarePath::SigningWaitsForSession.record_if(!can_send);
        can_send.then_some(time)
    }

    /// A new client waits for each later group, whose announcements precede its first pongs. It
    /// would otherwise send to the former group first, and take a resubmission for its own retry.
    fn is_route_uncertain(&self, now: Timestamp, shard: ShardId) -> bool {
        let may_have_started = |&later: &GroupId| {
            let Group { nodes, announcers, .. } = &self.groups[later];
            let nodes = nodes.iter().flatten().map(|&index| &self.nodes[index]);
            let is_waiting_for_move = |node: &&Node| {
                (node.has_disconnected || !node.round_trip.is_zero())
                    && !announcers.contains(node.operator)
            };
            nodes.filter(is_waiting_for_move).count() < WEAK_QUORUM
        };
        self.later_groups[usize::from(shard.0)].iter().any(may_have_started)
            && self
                .iter_nodes(shard)
                .filter_map(|node| node.first_welcome_at)
                .all(|time| now < time + ROUTE_TIMEOUT)
    }

    fn find_agreed_offset(&self, now: Timestamp, shard: ShardId) -> Option<i128> {
        select_agreed_offset(self.iter_nodes(shard).filter_map(|node| {
            (now >= node.first_welcome_at? + THIRD_SAMPLE_TIMEOUT).then_some(node.clock_offset?)
        }))
    }

    pub fn estimate_round_trip(&self, shard: ShardId) -> Duration {
        let median = find_median(self.iter_nodes(shard).map(|node| Reverse(node.round_trip)));
        median.unwrap_or_default().0.min(MAX_SAMPLE_ROUND_TRIP)
    }
}

fn add_offset(now: Timestamp, offset: i128) -> Timestamp {
    Timestamp((i128::from(now.0) + offset).clamp(0, u64::MAX.into()) as u64)
}

/// The larger of the only two samples. One is honest, so a Byzantine replica adds at most the
/// tolerance.
fn select_agreed_offset(mut offsets: impl Iterator<Item = i128>) -> Option<i128> {
    let (first, second) = (offsets.next()?, offsets.next()?);
    (first.abs_diff(second) <= TWO_SAMPLE_TOLERANCE.as_nanos()).then_some(first.max(second))
}

/// Returns the second smallest of three or four samples.
fn find_median<T: Ord + Copy>(mut samples: impl Iterator<Item = T>) -> Option<T> {
    let mut sorted: [Option<T>; OPERATOR_COUNT] = std::array::from_fn(|_| samples.next());
    sorted.sort_unstable();
    sorted[0].and(sorted[1]).or(sorted[1].and(sorted[2]))
}
