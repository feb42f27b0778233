//! Collects the requests of several connections, so that their digests are computed together.

use qcx_protocol::message::ClientMessage;
use qcx_protocol::{Timestamp, UnhashedRequest};
use qcx_replica::ConnectionId;

/// This many typical requests stay in the level 1 cache.
const MAX_REQUEST_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct RequestBatch {
    requests: Vec<UnhashedRequest>,
    arrivals: Vec<(ConnectionId, Timestamp)>,
}

impl RequestBatch {
    /// Calls `flush_requests` if the batch becomes full.
    pub fn push_request(
        &mut self,
        connection: ConnectionId,
        request: UnhashedRequest,
        received_at: Timestamp,
        handle_message: impl FnMut(ConnectionId, ClientMessage, Timestamp),
    ) {
        self.requests.push(request);
        self.arrivals.push((connection, received_at));
        if self.requests.len() == MAX_REQUEST_COUNT {
            self.flush_requests(handle_message);
        }
    }

    pub fn flush_requests(
        &mut self,
        mut handle_message: impl FnMut(ConnectionId, ClientMessage, Timestamp),
    ) {
        let requests = UnhashedRequest::hash_requests(&mut self.requests);
        for (request, (connection, received_at)) in requests.zip(self.arrivals.drain(..)) {
            handle_message(connection, ClientMessage::Submit(request), received_at);
        }
    }
}
