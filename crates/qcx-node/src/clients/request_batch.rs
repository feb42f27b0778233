//! Collects the requests of several connections, so that they share one buffer and are hashed together.

use qcx_protocol::message::ClientMessage;
use qcx_protocol::{RequestBuffer, Timestamp, UnhashedRequest};
use qcx_replica::ConnectionId;

#[derive(Default)]
pub(super) struct RequestBatch {
    requests: RequestBuffer,
    arrivals: Vec<(ConnectionId, Timestamp)>,
}

impl RequestBatch {
    /// Calls `flush_requests` if the batch becomes full.
    pub fn push_request(
        &mut self,
        connection: ConnectionId,
        request: &UnhashedRequest<'_>,
        received_at: Timestamp,
        handle_message: impl FnMut(ConnectionId, ClientMessage, Timestamp),
    ) {
        self.requests.push_request(request);
        self.arrivals.push((connection, received_at));
        if self.requests.is_full() {
            self.flush_requests(handle_message);
        }
    }

    pub fn flush_requests(
        &mut self,
        mut handle_message: impl FnMut(ConnectionId, ClientMessage, Timestamp),
    ) {
        if self.arrivals.is_empty() {
            return;
        }
        let requests = self.requests.hash_requests();
        for (request, (connection, received_at)) in requests.zip(self.arrivals.drain(..)) {
            handle_message(connection, ClientMessage::Submit(request), received_at);
        }
    }
}
