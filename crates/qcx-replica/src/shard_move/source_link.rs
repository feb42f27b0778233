//! The session of an added group's replica with its operator's replica of one source group.
//!
//! A follower has no session. It passes its clients' calls to its own replica of that group, which
//! answers them directly.

use super::{DestinationInput, SourceInput};
use crate::execution::{ApprovedHeights, ExecutionInput};
use crate::reply_window::ReplyWindows;
use crate::{Acknowledgement, ConnectionId, Effect, Outbox, ReplicaContext, ReplicaInput};
use qcx_engine::HistoryExtent;
use qcx_protocol::event::HistoryPrefix;
use qcx_protocol::message::{
    CallId, ClientMessage, LoginStatement, Lookup, NodeMessage, RefusalCause,
};
use qcx_protocol::shard_move::SourceRequest;
use qcx_protocol::{GroupId, ShardId};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

/// Below the source node's limits for one connection.
const MAX_LOOKUPS_IN_FLIGHT: usize = 32;
const MAX_QUEUED_LOOKUPS: usize = 4096;
/// The SDK has no more lookups in flight.
const MAX_QUEUED_LOOKUPS_PER_CONNECTION: usize = 128;

pub struct SourceLink {
    context: ReplicaContext,
    source: GroupId,
    pub is_connected: bool,
    /// Whether this is a follower that has the source group too.
    is_local: bool,
    /// Of the session's latest `SourceRequest::PruneHistory`.
    sent_prefixes: Vec<HistoryPrefix>,
    /// No queue is empty. Connections take turns.
    queued_lookups: BTreeMap<ConnectionId, VecDeque<(CallId, Lookup)>>,
    queued_count: usize,
    last_served: Option<ConnectionId>,
    /// The client's connection and call, for each call to the source node. `None` once it has closed.
    sent_lookups: BTreeMap<CallId, Option<(ConnectionId, CallId)>>,
    windows: ReplyWindows,
    last_call: CallId,
}

pub fn refuse_call(
    (connection, call): (ConnectionId, CallId),
    cause: RefusalCause,
    outbox: &mut Outbox,
) {
    outbox.push(Effect::SendToClient(connection, NodeMessage::CallRefused { call, cause }));
}

impl SourceLink {
    pub fn new(context: ReplicaContext, source: GroupId) -> Self {
        Self {
            is_local: context.followed_groups.contains(&source),
            sent_prefixes: Vec::new(),
            context,
            source,
            is_connected: false,
            queued_lookups: BTreeMap::new(),
            queued_count: 0,
            last_served: None,
            sent_lookups: BTreeMap::new(),
            windows: ReplyWindows::default(),
            last_call: 0,
        }
    }

    pub fn queue_lookup(
        &mut self,
        connection: ConnectionId,
        call: CallId,
        lookup: Lookup,
        outbox: &mut Outbox,
    ) {
        if self.is_local {
            let request = SourceRequest::Lookup(lookup);
            let input = SourceInput::Call { connection, call, request };
            return self.deliver_locally(ExecutionInput::Source(input), outbox);
        }
        let own_count = self.queued_lookups.get(&connection).map_or(0, VecDeque::len);
        if own_count >= MAX_QUEUED_LOOKUPS_PER_CONNECTION
            || (own_count > 0 && self.queued_count >= MAX_QUEUED_LOOKUPS)
        {
            return refuse_call((connection, call), RefusalCause::Overloaded, outbox);
        }
        self.queued_lookups.entry(connection).or_default().push_back((call, lookup));
        self.queued_count += 1;
    }

    fn deliver_locally(&self, input: ExecutionInput, outbox: &mut Outbox) {
        outbox.push(Effect::Deliver(self.source, ReplicaInput::Execution(input)));
    }

    /// Sends the approvals again in each session, because the source replica may have a new disk.
    /// It omits those of the final states, which `extents` describe. A source that has kept the move has
    /// them in its frozen shards. One that has lost it may have other batches at those heights.
    pub fn send_approvals(
        &mut self,
        heights: &ApprovedHeights,
        extents: &BTreeMap<ShardId, HistoryExtent>,
        outbox: &mut Outbox,
    ) {
        let prefixes = heights.iter_prefixes(self.source).filter(|prefix| {
            let mut inherited = extents.values().map(|it| it.get_retention_height(prefix.group));
            inherited.all(|height| height < prefix.end_height)
        });
        if !(self.is_connected || self.is_local)
            || prefixes.clone().eq(self.sent_prefixes.iter().copied())
        {
            return;
        }
        self.sent_prefixes = prefixes.collect();
        if self.is_local {
            let input = SourceInput::Approved(self.sent_prefixes.clone());
            self.deliver_locally(ExecutionInput::Source(input), outbox);
        } else {
            self.send_call(SourceRequest::PruneHistory(self.sent_prefixes.clone()), outbox);
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId, outbox: &mut Outbox) {
        if self.is_local {
            self.deliver_locally(ExecutionInput::Disconnected(connection), outbox);
        }
        self.queued_count -= self.queued_lookups.remove(&connection).map_or(0, |queue| queue.len());
        self.windows.remove_connection(connection);
        for caller in self.sent_lookups.values_mut() {
            caller.take_if(|(other, _)| *other == connection);
        }
    }

    pub fn open_window(&mut self, acknowledgement: &Acknowledgement) {
        self.windows.apply_acknowledgement(acknowledgement);
    }

    /// Returns the message unless it concerns the login or a lookup.
    pub fn handle_message(
        &mut self,
        message: NodeMessage,
        outbox: &mut Outbox,
    ) -> Option<NodeMessage> {
        match message {
            NodeMessage::Welcome { challenge, .. } => {
                self.is_connected = true;
                self.sent_prefixes.clear();
                let signature = self
                    .context
                    .sign(&LoginStatement { operator: self.context.operator, challenge });
                let login =
                    ClientMessage::Login { key: self.context.signing_key.public_key(), signature };
                self.send_message(login, outbox);
            }
            NodeMessage::CallRefused { call, cause } if self.sent_lookups.contains_key(&call) => {
                // Any other cause is about this link, and would mislead the client.
                let cause = match cause {
                    RefusalCause::Overloaded | RefusalCause::Pruned => cause,
                    _ => RefusalCause::Unavailable,
                };
                refuse_call(self.sent_lookups.remove(&call)??, cause, outbox);
            }
            NodeMessage::LookupReply { call, batches } => {
                let (connection, call) = self.sent_lookups.remove(&call)??;
                let leaves = batches.iter().flat_map(|batch| &batch.leaves);
                let byte_count = leaves
                    .map(|leaf| leaf.bytes.len() + size_of_val(&leaf.proof.siblings[..]))
                    .sum();
                outbox.push(Effect::SendToClient(
                    connection,
                    NodeMessage::LookupReply { call, batches },
                ));
                let create_input = |written| {
                    let input = DestinationInput::Written(self.source, written);
                    ReplicaInput::Execution(ExecutionInput::Destination(input))
                };
                let group = self.context.group;
                self.windows.record_reply(connection, byte_count, group, create_input, outbox);
            }
            message => return Some(message),
        }
        None
    }

    pub fn handle_disconnection(&mut self, outbox: &mut Outbox) {
        self.is_connected = false;
        for caller in std::mem::take(&mut self.sent_lookups).into_values().flatten() {
            refuse_call(caller, RefusalCause::Unavailable, outbox);
        }
    }

    pub fn send_lookups(&mut self, outbox: &mut Outbox) {
        while self.sent_lookups.len() < MAX_LOOKUPS_IN_FLIGHT
            && let Some((caller, lookup)) = self.pop_lookup()
        {
            if self.is_connected {
                let call = self.send_call(SourceRequest::Lookup(lookup), outbox);
                self.sent_lookups.insert(call, Some(caller));
            } else {
                refuse_call(caller, RefusalCause::Unavailable, outbox);
            }
        }
    }

    fn pop_lookup(&mut self) -> Option<((ConnectionId, CallId), Lookup)> {
        let start = self.last_served.map_or(Bound::Unbounded, Bound::Excluded);
        let mut queues =
            self.queued_lookups.range((start, Bound::Unbounded)).chain(&self.queued_lookups);
        let connection = *queues.find(|&(&connection, _)| !self.windows.is_full(connection))?.0;
        let queue = self.queued_lookups.get_mut(&connection)?;
        let (call, lookup) = queue.pop_front()?;
        if queue.is_empty() {
            self.queued_lookups.remove(&connection);
        }
        self.queued_count -= 1;
        self.last_served = Some(connection);
        Some(((connection, call), lookup))
    }

    pub fn send_call(&mut self, request: SourceRequest, outbox: &mut Outbox) -> CallId {
        self.last_call += 1;
        let (call, group) = (self.last_call, self.source);
        self.send_message(ClientMessage::CallSource { call, group, request }, outbox);
        call
    }

    fn send_message(&self, message: ClientMessage, outbox: &mut Outbox) {
        let (group, source) = (self.context.group, self.source);
        outbox.push(Effect::SendToSource { group, source, message: Box::new(message) });
    }
}
