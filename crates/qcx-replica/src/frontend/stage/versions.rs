//! Serves clients of an earlier protocol until a shard's results need a later one.

use super::*;
use crate::frontend::KeyChange;
use qcx_protocol::message::NodeVersions;

/// The first client protocol with `NodeMessage::Topology`.
const TOPOLOGY_PROTOCOL_VERSION: u32 = 2;

impl Frontend {
    pub(super) fn answer_hello(
        &mut self,
        connection: ConnectionId,
        protocol_version: u32,
        outbox: &mut Outbox,
    ) {
        if protocol_version < self.min_protocol_version {
            self.evict_outdated_client(connection, protocol_version, outbox);
        } else if let Some(session) = self.sessions.get_mut(connection) {
            let previous_version =
                std::mem::replace(&mut session.protocol_version, protocol_version);
            outbox.push(Effect::SendToClient(connection, NodeMessage::Versions(NodeVersions::OWN)));
            if previous_version < TOPOLOGY_PROTOCOL_VERSION {
                self.send_topology([connection], outbox);
            }
        }
    }

    /// Skips the connections whose client could not decode the message, and would disconnect.
    pub(super) fn send_topology(
        &self,
        connections: impl IntoIterator<Item = ConnectionId>,
        outbox: &mut Outbox,
    ) {
        let Some(topology) = self.topology.as_deref() else { return };
        let connections = Vec::from_iter(connections.into_iter().filter(|&connection| {
            let session = self.sessions.get(connection);
            session.is_some_and(|session| session.protocol_version >= TOPOLOGY_PROTOCOL_VERSION)
        }));
        if !connections.is_empty() {
            outbox
                .push(Effect::SendToClients(connections, NodeMessage::Topology(topology.clone())));
        }
    }

    /// Disconnects the clients that could not read the results of newly activated rules. They would
    /// otherwise go on submitting orders whose outcomes they never learn.
    pub(super) fn apply_rules_changes(&mut self, changes: &[KeyChange], outbox: &mut Outbox) {
        let versions = changes.iter().filter_map(|change| match *change {
            KeyChange::Rules { version, .. } => Some(get_min_protocol_version(version)),
            KeyChange::Account { .. } | KeyChange::Authorities { .. } => None,
        });
        let Some(min_version) = versions.max().filter(|&max| max > self.min_protocol_version)
        else {
            return;
        };
        self.min_protocol_version = min_version;
        for connection in self.sessions.list_connections() {
            let version = self.sessions.get(connection).map(|session| session.protocol_version);
            if let Some(version) = version.filter(|&version| version < min_version) {
                self.evict_outdated_client(connection, version, outbox);
            }
        }
    }

    pub(super) fn evict_outdated_client(
        &mut self,
        connection: ConnectionId,
        protocol_version: u32,
        outbox: &mut Outbox,
    ) {
        let description = format!(
            "the venue's rules need client protocol {}, but this client has protocol \
             {protocol_version}; upgrade the client",
            self.min_protocol_version
        );
        self.evict_connection(connection, description, outbox);
    }
}
