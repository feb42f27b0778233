//! Flow control for reads and lookups: a stage computes a connection's replies only as fast as
//! its socket accepts them.

use crate::{ConnectionId, Effect, Outbox, ReplicaInput};
use foldhash::HashMap;
use qcx_protocol::GroupId;

const WINDOW_BYTES: usize = 256 << 10;
/// Less than the window, so that a stream of small replies never waits for an acknowledgement.
const ACKNOWLEDGEMENT_BYTES: usize = WINDOW_BYTES / 2;

/// Reports that the socket of `connection` has accepted `byte_count` more bytes of replies.
#[derive(Debug)]
pub struct Acknowledgement {
    pub(crate) connection: ConnectionId,
    byte_count: usize,
}

#[derive(Default)]
struct Window {
    unacknowledged_bytes: usize,
    /// The part for which no acknowledgement has been requested.
    unrequested_bytes: usize,
}

#[derive(Default)]
pub(crate) struct ReplyWindows(HashMap<ConnectionId, Window>);

impl ReplyWindows {
    pub fn is_full(&self, connection: ConnectionId) -> bool {
        self.0.get(&connection).is_some_and(|window| window.unacknowledged_bytes >= WINDOW_BYTES)
    }

    /// Counts a reply that is already in `outbox`.
    pub fn record_reply(
        &mut self,
        connection: ConnectionId,
        byte_count: usize,
        group: GroupId,
        create_input: impl FnOnce(Acknowledgement) -> ReplicaInput,
        outbox: &mut Outbox,
    ) {
        let window = self.0.entry(connection).or_default();
        window.unacknowledged_bytes += byte_count;
        window.unrequested_bytes += byte_count;
        if window.unrequested_bytes >= ACKNOWLEDGEMENT_BYTES {
            let byte_count = std::mem::take(&mut window.unrequested_bytes);
            let input = create_input(Acknowledgement { connection, byte_count });
            outbox.push(Effect::DeliverAfterWrite(connection, group, Box::new(input)));
        }
    }

    pub fn apply_acknowledgement(&mut self, acknowledgement: &Acknowledgement) {
        if let Some(window) = self.0.get_mut(&acknowledgement.connection) {
            window.unacknowledged_bytes =
                window.unacknowledged_bytes.saturating_sub(acknowledgement.byte_count);
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.0.remove(&connection);
    }
}
