//! Changes the topology of a running client.

use super::{ClientCore, InputError, NodeIndex};
use qcx_protocol::topology::Topology;

impl ClientCore {
    /// Routes to the nodes of `topology`. Pending calls and subscriptions continue, and unchanged
    /// nodes keep their indexes and sessions. After an error, nothing has changed.
    ///
    /// Returns the nodes whose connections the driver must replace. If the followers change, it must
    /// also replace all of theirs.
    pub fn set_topology(&mut self, topology: &Topology) -> Result<Vec<NodeIndex>, InputError> {
        let merged = merge_topology(&self.topology, topology);
        self.context.sessions.set_routes(&merged)?;
        self.assembler.set_node_count(merged.nodes.len());
        let changed_nodes: Vec<_> = (0..merged.nodes.len())
            .filter(|&node| self.topology.nodes.get(node) != merged.nodes.get(node))
            .collect();
        changed_nodes.iter().for_each(|&node| self.on_disconnected(node));
        if merged.followers != self.topology.followers {
            self.replace_followers(&merged.followers);
        }
        self.topology = merged;
        Ok(changed_nodes)
    }
}

/// An index never changes its operator, because buffered signatures refer to it.
fn merge_topology(current: &Topology, next: &Topology) -> Topology {
    let mut nodes = current.nodes.clone();
    for removed in nodes.iter_mut().filter(|node| !next.nodes.contains(node)) {
        removed.groups.clear();
    }
    for added in next.nodes.iter().filter(|node| !current.nodes.contains(node)) {
        let mut vacant_entries = nodes.iter_mut().filter(|node| node.groups.is_empty());
        match vacant_entries.find(|node| node.operator == added.operator) {
            Some(entry) => *entry = added.clone(),
            None => nodes.push(added.clone()),
        }
    }
    Topology { nodes, followers: next.followers.clone() }
}
