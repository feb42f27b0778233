//! Connections between clients and frontends: ordered streams that lose their frames on a close.

use crate::network::Stream;
use crate::node::{Input, START_TIME};
use crate::scheduler::Task;
use crate::{NodeIndex, Simulation};
use qcx_protocol::message::{ClientMessage, NodeMessage};
use qcx_protocol::shard_move::SourceRequest;
use qcx_protocol::{GroupId, OPERATOR_COUNT, codec};
use qcx_replica::execution::ExecutionInput;
use qcx_replica::frontend::FrontendInput;
use qcx_replica::shard_move::DestinationInput;
use qcx_replica::{ConnectionId, ReplicaInput};
use std::time::Duration;

const RECONNECT_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq)]
enum Initiator {
    Client(usize),
    AddedNode(NodeIndex),
}

pub(crate) struct Connection {
    initiator: Initiator,
    /// An added group's messages before its `Login` were meant for its previous connection.
    is_logged_in: bool,
    node: NodeIndex,
    to_node: Stream,
    to_client: Stream,
}

impl Simulation {
    pub(crate) fn open_connection(&mut self, client: usize, node: NodeIndex) {
        if self.clients[client].has_crashed {
            return;
        }
        let now = self.now();
        if self.nodes[node].process.is_none() {
            self.scheduler.schedule_task(now + RECONNECT_INTERVAL, Task::Connect { client, node });
            return;
        }
        self.insert_connection(Initiator::Client(client), node);
    }

    pub(crate) fn connect_to_sources(&mut self, node: NodeIndex) {
        let (context, initiator) = (&self.nodes[node].context, Initiator::AddedNode(node));
        let groups = context.definition.iter().flat_map(|definition| definition.list_sources());
        let sources = Vec::from_iter(groups.map(|group| self.find_node(group, context.operator)));
        let mut needs_retry = false;
        for source in sources {
            if self.nodes[node].process.is_none()
                || self.find_initiated_connection(initiator, source).is_some()
            {
                continue;
            }
            match self.nodes[source].process {
                Some(_) => self.insert_connection(initiator, source),
                None => needs_retry = true,
            }
        }
        if needs_retry {
            let task = Task::ConnectToSource(node);
            self.scheduler.schedule_task(self.now() + RECONNECT_INTERVAL, task);
        }
    }

    fn enqueue_destination_input(&mut self, node: NodeIndex, input: DestinationInput) {
        self.enqueue_input(
            node,
            Input::Replica(ReplicaInput::Execution(ExecutionInput::Destination(input))),
        );
    }

    fn insert_connection(&mut self, initiator: Initiator, node: NodeIndex) {
        self.connection_count += 1;
        let id = ConnectionId { frontend_index: 0, serial: self.connection_count };
        let (to_node, to_client) = Default::default();
        let connection = Connection { initiator, is_logged_in: false, node, to_node, to_client };
        self.connections.insert(id, connection);
        self.enqueue_frontend_input(node, FrontendInput::Connected(id));
    }

    pub(crate) fn close_connection(&mut self, id: ConnectionId, downtime: Duration) {
        let Some(Connection { initiator, node, .. }) = self.connections.remove(&id) else { return };
        self.enqueue_frontend_input(node, FrontendInput::Disconnected(id));
        let task = match initiator {
            Initiator::Client(client) => {
                let topology_index = self.get_topology_index(node);
                self.clients[client].core.on_disconnected(topology_index);
                self.schedule_flush(client);
                Task::Connect { client, node }
            }
            Initiator::AddedNode(added_node) => {
                let input = DestinationInput::Disconnected(self.nodes[node].context.group);
                self.enqueue_destination_input(added_node, input);
                Task::ConnectToSource(added_node)
            }
        };
        self.scheduler.schedule_task(self.now() + downtime.max(RECONNECT_INTERVAL), task);
    }

    pub(crate) fn close_node_connections(&mut self, node: NodeIndex, downtime: Duration) {
        let connections = self.connections.iter().filter(|(_, connection)| {
            connection.node == node || connection.initiator == Initiator::AddedNode(node)
        });
        for id in connections.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.close_connection(id, downtime);
        }
    }

    /// Stops the client permanently. Its frames in flight are lost.
    pub(crate) fn crash_client(&mut self, client: usize) {
        self.clients[client].has_crashed = true;
        for topology_index in 0..self.nodes.len() {
            if let Some(id) = self.find_connection(client, topology_index) {
                self.close_connection(id, Duration::ZERO);
            }
        }
    }

    pub(crate) fn close_after_queued_frames(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.get(&id) {
            let time = connection.to_client.last_arrival.max(self.now());
            self.scheduler.schedule_task(time, Task::Disconnect(id));
        }
    }

    pub(crate) fn find_connection(
        &self,
        client: usize,
        topology_index: usize,
    ) -> Option<ConnectionId> {
        self.find_initiated_connection(Initiator::Client(client), topology_index)
    }

    fn find_initiated_connection(
        &self,
        initiator: Initiator,
        topology_index: usize,
    ) -> Option<ConnectionId> {
        let is_match = |connection: &Connection| {
            connection.initiator == initiator
                && self.get_topology_index(connection.node) == topology_index
        };
        self.connections.iter().find(|(_, connection)| is_match(connection)).map(|(&id, _)| id)
    }

    /// Sets the client's smallest one-way delay to each operator. `None` is the network's delay.
    pub fn set_client_delays(&mut self, client: usize, delays: Option<[Duration; OPERATOR_COUNT]>) {
        self.clients[client].delays = delays;
    }

    /// Adds a one-way `delay` between the nodes until `heal_faults`. Clients are not affected.
    pub fn set_extra_peer_delay(&mut self, delay: Duration) {
        self.network.extra_peer_delay = delay;
    }

    fn draw_frame_arrival(&mut self, id: ConnectionId) -> Duration {
        let arrival = self.network.draw_arrival(self.now(), &mut self.rng);
        let delay = self.connections.get(&id).and_then(|connection| {
            let operator = self.nodes[connection.node].context.operator;
            let Initiator::Client(client) = connection.initiator else { return None };
            Some(self.clients[client].delays?[operator.index()])
        });
        delay.map_or(arrival, |delay| {
            self.now().max(arrival - self.config.network.min_delay) + delay
        })
    }

    /// Sends `message` on the client's connection to an operator, if that connection is open.
    pub fn send_client_message(
        &mut self,
        client: usize,
        operator_index: usize,
        message: &ClientMessage,
    ) {
        if let Some(id) = self.find_connection(client, operator_index) {
            self.send_to_frontend(id, message);
        }
    }

    pub(crate) fn send_to_source(
        &mut self,
        node: NodeIndex,
        source: GroupId,
        message: &ClientMessage,
    ) {
        if let ClientMessage::CallSource { request: SourceRequest::Snapshot { .. }, .. } = message {
            self.statistics.add_count("snapshot requests", 1);
        }
        let source_node = self.find_node(source, self.nodes[node].context.operator);
        if let Some(id) = self.find_initiated_connection(Initiator::AddedNode(node), source_node)
            && let Some(connection) = self.connections.get_mut(&id)
        {
            connection.is_logged_in |=
                matches!(message, ClientMessage::Login { .. } | ClientMessage::SharedLogin { .. });
            if connection.is_logged_in {
                self.send_to_frontend(id, message);
            }
        }
    }

    fn send_to_frontend(&mut self, id: ConnectionId, message: &ClientMessage) {
        let frame = codec::encode(message);
        if let Some(arrival) = self.route_frame(id, &frame, |connection| &mut connection.to_node) {
            self.scheduler.schedule_task(arrival, Task::DeliverToFrontend(id, frame));
        }
    }

    pub(crate) fn send_to_client(&mut self, id: ConnectionId, message: &NodeMessage) {
        let frame = codec::encode(message);
        if let Some(arrival) = self.route_frame(id, &frame, |connection| &mut connection.to_client)
        {
            self.scheduler.schedule_task(arrival, Task::DeliverToClient(id, frame));
        }
    }

    /// Returns the frame's arrival time, unless the connection is closed.
    fn route_frame(
        &mut self,
        id: ConnectionId,
        frame: &[u8],
        select_stream: fn(&mut Connection) -> &mut Stream,
    ) -> Option<Duration> {
        self.hash_frame(frame);
        self.statistics.add_count("client messages", 1);
        self.statistics.add_count("client bytes", frame.len() as u64);
        let (now, arrival) = (self.now(), self.draw_frame_arrival(id));
        let stream = select_stream(self.connections.get_mut(&id)?);
        let sent_at = stream.queue_frame(frame, now, self.network.get_conditions(now));
        Some(stream.order_arrival(arrival + (sent_at - now)))
    }

    pub(crate) fn receive_client_frame(&mut self, id: ConnectionId, frame: &[u8]) {
        let Some(&Connection { node, .. }) = self.connections.get(&id) else { return };
        let message = codec::decode(frame).expect("an encoded ClientMessage decodes");
        self.enqueue_frontend_input(node, FrontendInput::Message(id, message));
    }

    pub(crate) fn receive_node_frame(&mut self, id: ConnectionId, frame: &[u8]) {
        let Some(&Connection { initiator, node, .. }) = self.connections.get(&id) else { return };
        let message: NodeMessage = codec::decode(frame).expect("an encoded NodeMessage decodes");
        let client = match initiator {
            Initiator::Client(client) => client,
            Initiator::AddedNode(added_node) => {
                let input =
                    DestinationInput::Message(self.nodes[node].context.group, message.into());
                return self.enqueue_destination_input(added_node, input);
            }
        };
        let topology_index = self.get_topology_index(node);
        let (now, operator) = (START_TIME + self.now(), self.nodes[node].context.operator);
        let (core, context) = (&mut self.clients[client].core, &self.nodes[node].context);
        // The SDK's driver closes a connection whose TLS key is retired.
        if core.committee().epoch > context.committees.get_epoch()
            && core.committee().operators[operator.index()].signing_key
                != context.signing_key.public_key()
        {
            return self.close_connection(id, Duration::ZERO);
        }
        core.on_message(now, topology_index, message);
        if let Some(topology) = core.take_served_topology() {
            for node in core.set_topology(&topology).expect("the served topology is valid") {
                self.open_connection(client, node);
            }
        }
        self.flush_client(client);
    }
}
