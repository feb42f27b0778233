//! Changes the topology of a running client.

use super::{ClientCore, InputError, NodeIndex, OperatorSet};
use qcx_protocol::topology::{NodeAddress, ServedTopology, Topology};
use qcx_protocol::{GroupId, WEAK_QUORUM};
use std::collections::BTreeSet;
use std::time::Duration;

/// A probed group that is not reached within this time is replaced by the next.
const PROBE_INTERVAL: Duration = Duration::from_secs(3);

impl ClientCore {
    /// Routes to the nodes of `topology`. Pending calls and subscriptions continue, and unchanged
    /// nodes keep their indexes and sessions. After an error, nothing has changed.
    /// The nodes serve a topology only once, so one that is older than the served one changes only the followers.
    ///
    /// Returns the nodes whose connections the driver must replace. If the followers change, it must
    /// also replace all of theirs.
    pub fn set_topology(&mut self, topology: &Topology) -> Result<Vec<NodeIndex>, InputError> {
        if topology.version < self.served_topology_version.min(self.topology.version) {
            let followers = topology.followers.clone();
            return self.set_topology(&Topology { followers, ..self.topology.clone() });
        }
        let (current, extended_nodes) = extend_nodes(&self.topology, topology);
        let merged = merge_topology(&current, topology);
        self.context.sessions.set_routes(&self.genesis, &merged)?;
        self.assembler.set_node_count(merged.nodes.len());
        let changed_nodes: Vec<_> = (0..merged.nodes.len())
            .filter(|&node| current.nodes.get(node) != merged.nodes.get(node))
            .collect();
        changed_nodes.iter().for_each(|&node| self.on_disconnected(node));
        self.context.sessions.discard_topology_offers(merged.version);
        if merged.followers != self.topology.followers {
            self.replace_followers(&merged.followers);
        }
        self.topology = merged;
        for node in extended_nodes {
            self.context.sessions.send_missing_logins(node);
            let claims = self.context.sessions.get_claims_mut(node);
            let starts = claims.map(|claims| std::mem::take(&mut claims.unlisted_starts));
            for group in starts.unwrap_or_default() {
                self.on_group_started(node, group);
            }
        }
        Ok(changed_nodes)
    }

    /// With `connects_on_demand`, the used groups may all have new addresses. Returns an unused group
    /// while a used one is unreachable and no group has the two nodes that confirm a topology.
    pub(super) fn select_probed_group(&self) -> Option<GroupId> {
        let sessions = &self.context.sessions;
        let is_used = |shard| self.is_group_needed(sessions.get_group(shard));
        if sessions.iter_shards().any(|shard| sessions.list_connected(shard).len() >= WEAK_QUORUM)
            || !sessions.iter_shards().any(|shard| is_used(shard) && sessions.is_unreachable(shard))
        {
            return None;
        }
        let unused_shards = sessions.iter_shards().filter(|&shard| !is_used(shard));
        let groups = BTreeSet::from_iter(unused_shards.map(|shard| sessions.get_group(shard)));
        let step = self.context.now.0 / PROBE_INTERVAL.as_nanos() as u64;
        groups.iter().nth((step as usize).checked_rem(groups.len())?).copied()
    }

    pub(super) fn on_served_topology(&mut self, node: NodeIndex, served: ServedTopology) {
        if let Some(claims) = self.context.sessions.get_claims_mut(node) {
            claims.topology = (served.version > self.topology.version).then_some(served);
        }
    }

    /// Returns a later topology once two operators serve it, because one of them is honest. Their TLS
    /// keys authenticate it. The driver passes it to `set_topology`.
    pub fn take_served_topology(&mut self) -> Option<Topology> {
        let sessions = &self.context.sessions;
        let offers = || {
            let claims = sessions.iter_claims();
            claims.filter_map(|(node, claims)| Some((node, claims.topology.as_ref()?)))
        };
        let is_confirmed = |served: &&ServedTopology| {
            let equal_offers = offers().filter(|(_, other)| other == served);
            let operators = equal_offers.map(|(node, _)| sessions.get_operator(node));
            OperatorSet::from_iter(operators).len() >= WEAK_QUORUM
        };
        let confirmed = offers().map(|(_, served)| served).filter(is_confirmed);
        let ServedTopology { version, nodes, added_groups } =
            confirmed.max_by_key(|served| served.version)?.clone();
        self.context.sessions.discard_topology_offers(version);
        self.served_topology_version = version;
        let followers = self.topology.followers.clone();
        Some(Topology { version, nodes, added_groups, followers })
    }
}

/// Gives the nodes of `current` the new added groups that `next` lists for them, and returns their
/// indexes. They keep their connections, because replacing all four at once would stall trading.
fn extend_nodes(current: &Topology, next: &Topology) -> (Topology, Vec<NodeIndex>) {
    let is_new = |group: &GroupId| {
        group.is_added() && current.nodes.iter().all(|node| !node.groups.contains(group))
    };
    let (mut extended, mut indexes) = (current.clone(), Vec::new());
    for (index, node) in extended.nodes.iter_mut().enumerate() {
        let is_extension = |other: &&NodeAddress| {
            let known_groups = other.groups.iter().filter(|group| !is_new(group));
            (other.operator, &other.client_address) == (node.operator, &node.client_address)
                && other.groups.iter().any(is_new)
                && BTreeSet::from_iter(known_groups) == BTreeSet::from_iter(&node.groups)
        };
        if let Some(other) =
            next.nodes.iter().find(is_extension).filter(|_| !node.groups.is_empty())
        {
            node.groups.clone_from(&other.groups);
            indexes.push(index);
        }
    }
    (extended, indexes)
}

/// An index never changes its operator, because buffered signatures refer to it. A node keeps its
/// entry if the client uses it alike.
fn merge_topology(current: &Topology, next: &Topology) -> Topology {
    let is_listed = |node: &NodeAddress, topology: &Topology| {
        topology.nodes.iter().any(|other| {
            (other.operator, &other.client_address) == (node.operator, &node.client_address)
                && BTreeSet::from_iter(&other.groups) == BTreeSet::from_iter(&node.groups)
        })
    };
    let mut nodes = current.nodes.clone();
    for removed in nodes.iter_mut().filter(|node| !is_listed(node, next)) {
        removed.groups.clear();
    }
    for added in next.nodes.iter().filter(|node| !is_listed(node, current)) {
        let mut vacant_entries = nodes.iter_mut().filter(|node| node.groups.is_empty());
        match vacant_entries.find(|node| node.operator == added.operator) {
            Some(entry) => *entry = added.clone(),
            None => nodes.push(added.clone()),
        }
    }
    Topology { nodes, ..next.clone() }
}
