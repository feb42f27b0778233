//! What a frontend receives.

use crate::ConnectionId;
use qcx_protocol::message::ClientMessage;
use qcx_protocol::{GroupId, Timestamp};
use std::time::Duration;

#[derive(Debug)]
pub enum FrontendInput {
    Connected(ConnectionId),
    Disconnected(ConnectionId),
    /// The `now` of the `handle` call is when the frame's last byte was read.
    Message(ConnectionId, ClientMessage),
    Notice(GroupId, FrontendNotice),
}

#[derive(Clone, Debug)]
pub enum FrontendNotice {
    /// From ordering, every few milliseconds while it changes.
    Load(OrderingLoad),
    /// From history.
    DiskFull(bool),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OrderingLoad {
    /// False while the replica recovers or its queues are full. Ordering then drops new requests.
    pub is_accepting: bool,
    /// Events that this replica holds and has not yet certified.
    pub backlog_event_count: u64,
    /// The arrival-log clock minus the local clock.
    pub clock_offset: Duration,
    /// Committed consensus time. A request that expires before it can never execute.
    pub horizon: Timestamp,
}
